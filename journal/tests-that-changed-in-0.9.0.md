# The tests that changed in 0.9.0

**The problem.** The fence, blind relays and the chain of epochs changed what many tests expect, and a test that is eased along with its code hides what it was there to find. So a model that had written none of the changes read
the judges, CI steps, fault tests and promises that differ between 30e559e3 and 8b2b2965. The verdicts are model-labelled, and come from reading unless they give a figure. `check` itself did not change.
The audit's model of the cells, the book's unit tests and most new tests of new parts were not read.

## Eased, and then mended

| Test or judge | What had happened | Now |
|---|---|---|
| `faults`, who is owed a run | A listener owed nothing once two relays in its reach had failed. That is all of CI's fence, so **only the five calm runs of 18 were owed** | It may lack three |
| `faults`, `relays_down` | No relay was down for a whole run, so none had to be named. In 0.8.0 four had | One guard is |
| Relays that lose power, on real processes | Two were struck in a run | Every seventh again, and both rules pass |

| Relays that a listener may lack | Plays | Commits owed | Missed |
|---|---|---|---|
| 0.8.0's rule, on its fence | 1 | 427 | 0 |
| One | 2 | 216 and 259 | 0 |
| Three | 6 | 297 to 422 | 0 |
| Any number | 5 | 493 to 571 | 0 |

Any number would owe cells that must stay shut, so a play could fail by its timing.

## Eased so that a fault passes

The promise of progress covers the first four. Each of those now has a `known_issue_` test, in the simulator's `lost_runs.rs` or `terrain.rs`.

| Test | Before | Now |
|---|---|---|
| Relays at the centre die in mid-run | Five | Those within 250 m. Five lose the run |
| The fence breaks between the centre and the rovers | It broke | The same 270 m part nothing. A true break loses the run |
| A break that is heard across one way | Every run commits | One of four cases may abort, and there no run commits |
| The live page's flood | Its first draft left one listener, and failed `check` | The flood breaks the fence, and the listener returns later |
| The share counted under the plain rule | The default is held to 99% | 98%. A caller that dies before it acknowledges shuts its cell |
| Thirty missed results of 3 and 16 KB | 32 runs | 48 and 160. From one camp, 192 runs bring 6 of the longest for 32 |
| Forty short ones across an epoch | 4 runs | 16 |
| A relay that was moved | Named at once, at 20 m | Within 21 runs, at 100 m |
| An order in an epoch's first run, in the new test of theft | Missing in 4 of 8 plays | It is given a run later |
| `lost`, by first run and key, at returned hardware | Owed | Asked by receipt, since a key alone is now `unknown` |

## Eased, with no fault known behind it

| Test or judge | Change |
|---|---|
| The search's waiting client | It lost its excuse for two lost logs, and gained one for any input whose first sending had no answer, even after one loss. A judge that asks for both passed 1,200 seeds and the 11 tests of seeds that were played |
| The same, and seasons | `unknown` is allowed up to a season's first commit, not its first run |
| The search's epochs | It skips those that `provision` refuses. Its check of shared seats no longer spans a listener's restart |
| The exhaustive model | It has a whole fence for three relays. But its deep cases strike only before seven kinds of block, with the relays in two parties, and it no longer has to find a motion that too few have locked |
| Planted bugs | The fence has fewer. A deaf root or author is no longer among them. CI only compiles them |
| Taps of a poll | They were equal slot by slot. They are now compared by rate, to 6 deviations: 8% under the plain rule, and 20% for single deaf posts. The exact proof is in `fence_proofs` |
| Taps of the default fence | No post hears a cell, so the test of orders and an epoch compares no rate of parcels |
| The audit's tests | 120 rovers for 300 or 800. Two flaws need 20% and 40% of the stations down to show. Lost power at the worst moment is held to a pass only on the default fence |
| Laid fences | A grown one may have 15 more relays than a new one, for 6. Steps of power are tried at 2 dB, for 4. Nothing asks that any one relay can be spared |
| Stations that freeze together | Hearing is exact only if they freeze in the last block |

## As strict, or rightly gone

- **The sum over deaf posts.** One frame counts at up to 37 posts, so its variance is up to 37 times its count. The draft that failed was wrong, and its 7 deviations may have been 1.2.
- **A restarted listener's rate** is held to 1.2%, for 0.4%. Each slot is now drawn alone, so 0.4% was about one deviation.
- **Who is owed a run in the simulator** still follows from the rule and the true paths, and asks no station.
- **The six seeds of known issues** became scripted histories that assert the right answer, or stay known issues. The waiting client's has only the search.
- **Refusals of `rekey` that became acceptances** go on to assert the epochs held, or the runs that commit. Three known issues of epochs are ordinary tests.
- **Spares, fixes, the gate, standing plans and the lengths of old runs** went with their tests. Fences of 0.3.0 and 0.4.0 no longer play, and their tests assert the results kept and the refusal.

## Luck and load

The simulator and the audit are seeded, so their tests cannot fail by luck. But a change of the frames or the placer draws them again, and the restarted listener's rate then fails in one draw of 30, by estimate.

| Test | Chance of a false failure |
|---|---|
| Taps on real processes, with random salts | Under 1e-5 in all. Some thousands of counts are held to 6 deviations, and the worst seen was 1.7. The rarest audience had 30 frames, so it is missing from one side once in e^30 |
| Four tests of a slow algorithm on a fence | They need an early run to reach its motion on the real clock, now with a whole fence and shorter slots. They passed 8 of 8 times on two cores of a loaded machine, which bounds little |
| The live page's two strikes on relays, whose moments follow the wall clock | Each was simulated at 100 moments of a run, and none missed an owed commit. The page has four runs, or 12 s, to show the break |
| `faults` | One owed run that is lost fails it. None was in six plays |

## The promises

Against 0.7.0, beside [those of 0.8.0](tests-that-changed-in-0.8.0.md#the-promises):

| Weaker sentence | In 0.7.0 |
|---|---|
| `unknown` is left for a client that did not ask between a long pause and the loss of that log | Only between two recoveries |
| And for an input from before the season's first commit | From before the season |
| A rover is owed a run if a cell invites it | If the gate let it speak. Read strictly, a listener that wrongly stays shut now owes nothing. The simulator's judge is stricter |
| Three stations near one cell that lose power bare its rovers | A relay and both of its own spares had to |
| A fixed station that is moved is counted on until its measurements show that | Its fix took it off the air |
| Pairs of posts with an attenuator of 3 dB win | Deaf receivers were a limit too, but scored less |
| Hiding assumes that powers do not add | Not among the radio's assumptions |

The threat model no longer says that a station which missed an epoch made with `--share-air` can expose cells.

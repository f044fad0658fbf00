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

## After the denser fence

Another model that had written none of it read what changed from 86070de4 on: the raised covers, the new placer, the channel, the gateway, the firmware and the modem. The verdicts are model-labelled.
The tests of scenario files, fences, plans, epochs, stations and ledgers were shortened throughout. Most of those were compared by their numbers and words, and not read line by line.

| Mended | What had happened | Now |
|---|---|---|
| A move of the ground, and of one surveyed relay | 7 runs for 5, and 5 for 3 | 5 and 3. The announcements take 2,787 to 2,867 bytes and 1,313, where 3,000 and 1,500 cross in time |
| The control with callers that are too quiet | 8 dB for 2 | 3 dB. With 2, none of 1,000 fences leaks |
| Four tests of a slow algorithm on a fence | Their slots of 500 µs came under the new rule that drops late frames | They keep late frames, as before. They passed 6 of 6 plays either way |

We expected to need a denser announcement, and measured first. Its places take 188 bytes. Twelve squares' keys take 2,100, since each is wrapped for about seven subtrees of relays.
Leaves that were given in the order of the places should need fewer. That was not tried.

| Still eased | Why | What it hides |
|---|---|---|
| Rovers beside a gap have a fence of 15 colours | With the default's 11, the end cell stays shut | **A fault:** 4 of 20 rovers are lost, which were counted. The old case is now a known issue |
| Camps are judged on 48 runs for 12 | The plain rule counted 97.1% in those 12, against a bound of 98% | Nothing found: 300 other runs count 98.7%, and 100% with the default rule. Twelve were too few for that bound |
| A single deaf post is tried on the default fence only | On `--bears 0.05`, the former default, it scores 0.79 against a bound of 0.2 | **That fence hides less well** |
| The placer's bounds on its count of relays name `--bears 0.05` | The default bears 14% down | The default needs about a quarter more relays |
| The shortest frame that a fence takes is 86 bytes for 72 | Eleven deputies | Radios in between no longer carry a fence |
| A radio's row in `plan` need not equal `plan --radio` in its times | They are stretched from one radio's runs | Both are still within 10% of `simulate` |
| The third epoch of a fence that will not hide says `--share-air` | Its run no longer fits the period of 1 s | Nothing: the test is of a warning |
| Four controls of frail fences break more: every second relay for every fifth, half of the listeners too, the former muffle, and 9 colours | The denser fence bore the old damage | Those checks are shown to catch only grosser faults |
| Posts that must hear into a cell are deafer, in five tests and a known issue | The fence now hides from the old ones | The same |

As strict or stricter: pairs of posts must now fail at 0.8 of the range, three known issues of lost runs and floods are ordinary tests, the model has five groups of rovers over two runs again, and the core links for a real target in place of the `no_std` check.
`faults` judges each shard by its own clock, which changes nothing with one. A rover that is wiped and then rolled back in one run need no longer sit out the next, since it has a store again: it is judged as after any rollback. The search of the chain does not try a store's new count of idle runs, which only two simulated tests do.
The test of soundings fails without its file. The new case of a burst would give 95 ms for 80 under the old rule, by reading.

| Played at a load of 70 to 300 on 32 cores | Passed |
|---|---|
| The channel's five new tests | 75 of 75 |
| The modem's seven | 20 of 20 |
| The two moves, with their old limits | 15 of 15 |
| The gateway's twelve | 12 of 12 |
| gpsd | 3 of 3 |
| Calm simulated runs of 8, 20 and 40 rovers that count every rover and relay, as many tests with random keys assume | 2,943 of 2,943 |

**None of that was on an idle machine**, which is where [the last race](bugs/the-virtual-clock-outran-refused-stations.md) showed.

The model check and the audit's tests of cells have flat profiles, with no function over 8%, so they stay as they are. The longest part of CI was one cargo that played the test binaries in turn. Two now share them.

The fault tests' judge no longer takes a rover for empty if a rollback in the same run gave it a store after its wipe. That was changed after 15 alarms among 10,000 rovers. A second reader finds it right, since the rule holds only for a start with no store.

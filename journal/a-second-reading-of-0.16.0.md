# A second reading of the tests that changed after 0.16.0

A failing fault test may not be eased, a wrong test must be replaced by one as strict, and a weaker promise is no fix. So a model that wrote none of the changes read those to existing tests, judges, workloads, planted bugs and promises, from c790edf3 to 81819f0b. It built and played nothing. It did not read most new tests, or the seasons' controls.

## Weaker, with no sound cause

| What | Why it is not sound | The edit that restores it |
|---|---|---|
| A season's `readings` lets a repeat with no notes displace a later reading after any lost log. The promises now say so too | [That is fixed](bugs/the-list-of-keys-lacked-refusals-and-readings.md) where the list of keys is kept, so the judge would miss its return | `lost_disks` for `gaps` in `is_new_again`, and "a whole disk" in the promise |
| A season's `inbox` lets an order be there twice, and `orders` lets a withdrawn one come back, once the log and the client's notes are lost | The promises have only the second. Neither has a known issue or a failing test | State the first, and give both a row and a test |
| `cannot_vouch` holds after any earlier loss of notes, or any two lost logs. An image may then drop an acknowledged input, or call it `unknown` | Promise 3 allows that only for an input with no date. These have one, and say `unsure` | Narrow the judge, or name `unsure` in the promise and the known issue |
| CI's two seasons have other seeds | No reason is recorded | Play 205 and 212 too |
| `commands` takes two more refusals: `--via` is to be shut out, and an old copy knows no such station. `caught-up` lets a station keep a lapsed epoch | Each looks right, but neither the manual nor the promises give it | A sentence for each |
| `test_submit_heeds_the_database_…` first has Python convert the old notes, which `submit` no longer reads | The test was right. A guard against a double count became an upgrade step | Send chosen keys as `unsure` while `keys.sqlite` exists |
| `restore_a_whole_fleet` waits until the image reckons that the last run has begun, and gives the channel 120 s of patience | It had failed under load. [Two causes are fixed](bugs/a-restored-rover-aborted-a-run-that-was-undone.md), but with no wait the real clock can still play a run again, which no page admits | A known issue with a failing test |

Afterwards the authors narrowed the judge for the first three, and gave the fifth its sentences. Seeds 205 and 212 passed two plays each. `submit` now doubts chosen keys while `keys.sqlite` exists, and the last is in the known issues, with no test of the real clock. Nobody else has read those mends, or the tests that changed after 81819f0b.

## Weaker, with a sound cause

| What | Cause |
|---|---|
| Air for 800 rovers may be 1.26 s, for 1.2. On the dense fence it is 1.03, 17.7 and 79 s, for 0.98, 17 and 74, and with retries 2.5, 51 and 210 s, for 2.2, 45 and 180 | [A stated cost](room-for-an-unread-run.md). On 0.15.0 the first was 0.95 s, and those with retries 1.3, 30 and 105 |
| 2,500 rovers' records are answered in four runs, for three | [A stated cost](signing-base-camp-s-answers.md) |
| A change may be late or lapse while it needs voters that have lost their stores | [The cost of closing a leak](a-change-never-waits-for-a-rover.md) |
| Such a voter sits out an epoch's first run, and a named thief is no voter | Rules of safety, both in the promises |
| The whole fence loses its logs only if a rover has the last run that mattered | The old workload broke the promises' assumption. The limit also holds when a quarter of the relays is spared, which is more than it needs |
| A third of the fence's faults strike three relays in four. Rival operators' stations are spared faults and the fleet is not cut meanwhile. No relay is struck between a flood and the forced vote | They come with new kinds of play |
| A rival's change may take one more run, and a gateway may stop on a camp key that comes early | The same. Both are in the promises |
| `check` and `faults verify` let an image drop what it takes until it commits a whole run | Images are played for the first time, and it is a known issue |
| A client may be refused as `undated`, and an input by MQTT is doubted from its date on | The promises state both. The old judge took any `undated` after any loss |
| `check` times an overdue outcome by its own shard's clock | The old rule was wrong |
| The burst's test fails on a tally that stands still, not on a slow one. Python's `play` waits 30 s more for each run | [They measured the disk](bugs/a-burst-s-test-took-a-slow-disk-for-a-stall.md), and only end a hang. All 10,000 inputs must count |
| A season takes a theft to begin with an earlier change that carried it. It asks again after a refusal by hardware whose epoch has lost | Both follow the product, and the input must still count once |
| A second gateway's test waits until the first has noted its last record | It raced with a documented repeat |

## As strict, or stricter

| What | Verdict |
|---|---|
| Seasons: progress by the relays' places, a change's lateness, refusals of corrections, the run that `counted` names, hardware that goes at once, and every fault in CI | Stricter |
| `check` on `delivered` and on rosters. No judge excuses a rover that missed a change. Each rule needs a control | Stricter |
| The search owes third starts their run, and a relay votes only for what its disk has. Old single seeds and one sweep still leave third starts out | Stricter. One sweep of `.ci/deep search` now fails, and is a known issue |
| A relay's disk between twins, refused keys a day later, refused corrections through power cuts, and bare keys at gateways | Stricter |
| Known issues that became plain tests. Two keep a narrower known issue beside them | Stricter |
| A cut proposal's test has a period of 10 s, so that it is still cut. Two tests of fates have an earlier addition, and the ledger's deliveries vouch for their keys | As strict |
| Pinned frames, renamed fields and options, reports' new form, and two planted bugs that follow the code | As strict. `plant-bugs` still looks for the old words of a relay's assertion |

## Exceptions that the promises have gained

| Since | Exception |
|---|---|
| c790edf3 | `counted` may name a later run, after a missed commit or a lost store |
| | An image may drop an input until it commits a run in which it did not restart. It was until its next commit |
| | An input counts as first sent at its date, which widens the causes of `unknown` |
| | The project's clients follow the rule only while they keep their notes. After a lost log, a reading can displace a later one, and a withdrawn order can come back |
| | Hardware that has replaced other is not owed its first commit |
| | A voter that has lost its store sits out an epoch's first run, and the first after its start |
| | New tables allow four kinds of refusal, late and lapsed changes, and two stops of a gateway |
| 0.15.0, also | `follows` may pass over idle runs. A total may be refused. One more correction may be lost, and an image may leave an input `unknown` |
| | Runs wait for every station while the voters with marks are no quorum. A named thief is no part of a quorum |
| c9ba2492, also | A run with no rover has no members. A rover may sit out a season's first run, where all did |
| | The 5% of disks that may be put back are of the voters: about 10 relays, for 40 rovers |

One exception has gone: a total no longer undoes a correction on short rows. The README's four promises have the words of 0.15.0. Since c9ba2492 they have lost "and can send it again". Its "the sender is told" claims more than the page, which allows `unknown`.

## What had been weakened by 0.15.0

| What | The stricter form | What is left |
|---|---|---|
| The crew waited before it took hardware away | Back | A third of it still waits, beside the two harder ways |
| Bare keys by MQTT had dates | Partly back | They are played again. One can still be refused, or count twice in a later season, and a bare reading can displace a later one |
| `in-force` allowed any lateness | Partly back | Each late run needs a cause, and lost stores and rivals are new ones |
| `progress` owed nothing while two relays were away | Back | |
| Any refused correction passed | Partly back | It needs a closed season, unless notes were lost or a total came. `orders` takes as many `withdrawn` as before |
| `check` passed an early `delivered` | Back | |
| The promises' exceptions | Not back | See above |
| An added rover sat out, and `counted` named a later run | Partly back | The rover counts at once, but for a known issue with no fence. The later run is now in the promises |
| A theft in three runs | Not back | It takes four behind another station's change, and a move may take five. The test of a theft in every run is still gone |
| Model checks of changes in a row | Partly back | They are checked, with controls, and the model strikes before the gather. No check of idle votes or epochs by hand was found |
| The audit's controls, and twins with retries | Back | |
| Old seeds' histories, seeded seasons and planted bugs | Partly back | The search finds one planted bug again. Fenced seeds still play other histories, and no season can be repeated |
| Floods with all relays voting | Partly back | `breaks` has the default fence, and the shores have a test. `gaps` and `floors` still give the vote to survivors |
| Slow algorithms on the real clock, a relay's assertion, and equal disks | Partly back | One of three tests is on the real clock, and one of 0.13.0's on a running clock. Each may try 20 times. The assertion is back. The disks may differ in `idle_from` |
| Gossip's seeds and deep checks in CI | Not back | |
| CI's seasons, and the excuse for third starts | Partly back | Seasons play every fault and owe every run. Two tests of the search keep the excuse. [Two weaker tests of 0.13.0 stay](the-fence-s-eased-tests.md) |

## Known issues with no test

Every test that the list names exists. These rows say "None":

| Row | Note |
|---|---|
| With no fence, a rover that missed a change comes back late | Partly fixed since it was written |
| An addition ended `unknown` in one simulated season | |
| An overloaded machine loses runs on the real clock | |
| A rover that starts just before a run misses it on the virtual clock | |
| A fence of 0.9.0 can outgrow its period | |
| CI's seasons restore no images | No longer true |
| The fault test plays no image of a whole disk | No longer true |
| Some judges are weaker than in 0.14.0 | It should point here |

Nine more rows have only a test that passes by pinning the bug.

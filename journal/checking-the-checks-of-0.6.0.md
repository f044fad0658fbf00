# Checking the checks, after 0.6.0

A model that wrote none of these tests or fixes did this on 32 cores, at a load of 30 to 120.

## Four cases of 0.3.0 that cannot be set up

The program accepts every step of each. What stops each is a check of the case's own, which holds only while a bug is there.

| Case | Its set-up requires | Why that no longer holds | The suites' test |
|---|---|---|---|
| `away-during-take-back` | `status` says epoch 1 after epoch 1 was taken back and replaced | The replacement is epoch 2. [A number that was given twice](bugs/a-take-back-forgot-the-epoch.md) was this case's own cause | `a_rover_that_was_away_leaves_an_epoch_that_was_taken_back_and_its_field` |
| `taken-back-field-bars-rover` | The same | The same fix. This case's own cause was the dropped field | The same, and `an_input_to_a_field_that_only_a_taken_back_epoch_had_is_kept` |
| `new-season-does-nothing` | The fourth epoch that is made has number 3 | The same fix. This case's own cause was a season's number that was given twice | `a_new_season_begins_though_an_earlier_one_that_was_taken_back_did` |
| `algorithm-abort-has-no-reason` | Six rovers that ask for sites from 20,001 on make `sites` fail | That failure was another bug, and the run now commits. The case's notes foresee this | `a_run_that_the_algorithm_aborts_says_so` |

With that one number raised by one, and nothing else changed, the first three pass on 0.6.0. The manual of 0.3.0 does not say which number a replacement gets, and `provision` has always printed it.
We did not make `status` show the old number. Two epochs with other keys would then look the same to an operator, just when the fleet is split between them.

## Tests that had never been seen to fail

| Fix that we took out | Result |
|---|---|
| The refusal of an input to a new field | Its test failed |
| The advice on a frail fence, and the usual error of a survey | Each one's test failed |
| The limits on longer phases, of 9adda65 and 572303b | Five tests failed between them. `longer_phases_change_no_period_…` passed, since it tests an older rule |
| `Unproven` writes each result once | Its test loaded the records anew before each write, so it could not see a running station write them again. It now asks for a second write too, and fails |
| `plan` proves that served floor hears a turn | The test called the rule and not the proof. A new one has floor that a rover may speak from and that hears no turn, and fails |
| The alarm of a late save goes back with the clock | It had no test. `the_alarm_of_a_save_that_was_late_on_a_wrong_clock_…` fails. Its first draft passed either way, since no save is late on the virtual clock |
| The alarm of a lost disk names new hardware too | It had no test. One of the take-backs now reads it, and fails |

## The three restorations

Each [restored test](tests-that-changed-in-0.6.0.md#eased-without-cause-and-restored) is as strict as what it stands for. The four long results are those of d3a6554, and five sixths is the manual's figure. The limits of 1.25 s and 1.75 s are
those of 0.5.0 for the same two fleets, and that test fails if a run is not cut short. The frame that 913af6c chooses is opened by the run's true key, so the test of erasure proves more than it did.

## The last fixes of 0.6.0

We tried these on processes: of the released program, and for the dumps of a test build.

| Fix | What we tried | Result |
|---|---|---|
| 37a108a, a hidden twin | 12 histories of keyed inputs with kills, lost stores, backups and cuts, and one start that took 2.1 million keys | The 1,045 inputs each counted once. The long start showed [a bug](bugs/expired-keys-made-a-lost-input-unknown.md) |
| 294f201, a second wrong clock | 24 histories of two or three wrong clocks, with inputs and lost stores | Each input counted once |
| 7166641, an announcement at a stranded station | A stranded rover in seven states, and five sound stations that lacked an epoch which nobody was given | It was refused at each of the first and at none of the second, and no fleet split |
| bf410e7, shards with one rover each | Nine restored fleets whose shards had lost their folders, started in a random order | No run committed twice |
| 572303b, longer phases | `plan` of 0.5.0 and of 0.6.0 on 384 fleets, periods and radios | No period changed, no run grew by over 1 s, and nothing went over a European limit that had kept it |
| 89c9b39, a rough survey | Four fences that were built off their places, and given the relays that `plan` asked for | It asked for no more after one round |
| e8d0047, failed relays in a trial | Ten scenarios with overlapping faults, and up to 90% down | `plan` played each |
| 37f67d4, a longer period | Stations that were stopped, paused, or came back in two groups, on the real clock | None saw a leap, and the next three runs committed |
| 41abf4c, a silent station's schedule | Dumps of a retired or replaced station, on two schedules and both clocks | Four dumps had no key of its last run's schedule |

## The rare failure of `--test epochs`

**It did not recur, and its cause is still unknown.** On two cores of the loaded machine, the whole suite of 0.6.0 passed seven times, and its tests of erasure passed 90 more times.
We suspected that a mapping can go away while such a test reads a station's memory. That happened in none of 554 dumps, so the test is unchanged.

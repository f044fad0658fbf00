# The old cases on 0.15.0

The gateway, orders, the fence's frames and changes of the fleet were redesigned, and a redesign can bring an old bug back. So a model that wrote none
of it played the 303 cases that testers had written against earlier releases. A case exits 0 if the behaviour is right, 1 on its bug, and 2 if it cannot be set up.
Each that ended with 1 or 2 was played again on 0.14.0. One old bug has come back by another way. 55 cases were not played, and they include the two families on hiding.

| Outcome | Cases |
|---|---|
| Pass | 213 |
| The same as on 0.14.0 | 19 |
| Passed on 0.14.0, and a redesign has taken the set-up away | 14 |
| The set-up has gone, but the bug is back by the way that is left | 1 |
| No verdict: `known-23-expired-key-called-lost` sends two million inputs, and had not ended after 400 s on a loaded machine | 1 |
| Skipped, since they build Rust or need the firmware | 6 |
| Not reached before the machine was needed for the test suite | 49 |

The cases were played on dev builds while the work went on. Those on answers, inputs, the gateway, commands and planning ran on 768e323e, and those on epochs, thefts and stalls on
c03eefb1, 2e6c2b9b or f76b7500. None ran on the last commit.

## What has come back

`skipped-numbers-told-as-aborts` can no longer be set up, since a longer period is now a rest. So it was played with a rest of 3, through run 18, on f76b7500.
Nine runs were played and all committed. Yet the export had the ten rested numbers as `aborted`, with no reason, and `runs_aborted_total` was 10. An order had the age 12 after four played runs.
0.14.0 told no abort for a number that was no run. No page said that a rest does, and the tests of rests ask only that such a number has no result.

## Set-ups that have gone

"Adapted" is a copy of the case with only that change.

| Case | What stops it | What holds the promise now |
|---|---|---|
| `withdrawn-order-after-a-restore` | It expects `withdrawn` at once | Adapted to `withdrawing`, it passes. `a_withdrawn_order_does_not_come_back_with_a_backup` |
| `reinstated-rovers-undo-runs`, `rekey-erases-begun-epoch`, `taken-back-hardware-keeps-keys` | `provision` no longer takes `--has-committed` | Adapted, all three pass |
| `repeated-move-uproots-every-relay` | **It exits 1.** It reads the rovers' new places from the epoch's scenario, which now keeps their old ones, so they never walk over | Adapted to move them, it passes. `a_move_names_the_rovers_and_the_floor_that_it_leaves` |
| `catch-up-after-longer-period` | **It exits 1.** It sets a straggler's clock to run 23 at the fleet's run 5, as a changed period once did. Run numbers are time now | `a_multiple_of_the_period_is_a_rest_…`. No test was found in which a station misses the start of a rest |
| `skipped-numbers-lose-an-order` | No numbers are skipped. A multiple of the period is a rest, of at most 32 | `a_resting_fleet_is_silent_between_its_runs_…`. An order arrived in the play above. No test was found of one whose last run falls in a rest |
| `erased-period-ends-a-season-early`, `cancelled-season-begins-after-a-longer-period` | A period cannot shrink, and a waiting epoch cannot be cancelled | `a_theft_goes_ahead_of_a_distant_change_…`, `a_season_is_closed_once` |
| `interrupted-theft-drops-the-waiting-epoch` | The theft waits for the other change, on a clock that the case holds | `tests/epochs/interrupted.rs` interrupts each command alone. None is interrupted beside a waiting change |
| `retired-rover-enters-superseded-epoch`, `take-back-silences-fleet` | A station takes only a child of the epoch in force | `a_theft_goes_ahead_of_a_retirement_…`, `no_station_takes_an_epoch_that_an_old_copy_made_…` |
| `take-back-two-results` | The same | The model in `search/tests/chain`, and `search --changes`. With no fence two rivals can both begin, which is a known issue |
| `taken-back-name-sends-order-elsewhere` | An epoch that has begun cannot be taken back | `a_renamed_rover_keeps_its_hardware_…`. No test was found of a name that only a dropped `add` gave |

The changelog has a step for each of these, but for `--has-committed`. That option was hidden and had no effect, yet the changelog last said that it is taken.

The move's case looked like a bug at first: six runs aborted after the repeat, where 0.14.0 counted all 24 rovers. The command's own `unserved` had named the 16 that the case had left behind.
It names them also once they have walked over, since it knows only their last places.

## The same as on 0.14.0

| Exit | Cases |
|---|---|
| 1 | `k22-keyless-input-unknown-after-restart`, `known-24-aborted-run-counts`. Both are known issues |
| 2 | `acked-input-lost-at-epoch`, `lost-input-called-counted`, `algorithm-abort-has-no-reason`, `census-shown-as-empty`, `wake-time-before-an-epoch`, `away-during-take-back`, `new-season-does-nothing`, `rekey-accepts-too-early-a-run`, `taken-back-field-bars-rover`, `two-take-backs-share-the-air`, `alarms-at-start-not-logged`, `connections-starve-the-store`, `keys-on-exfat-are-open`, `missed-results-never-learned`, `submit-gives-up-at-once`, `known-11-committee-loses-its-majority`, `known-13-root-dies-in-mid-motion` |

## Not played

| Family | Cases |
|---|---|
| Hiding, of both sets | 21 |
| The stand-in | 10 |
| Stalls | 8, and 3 that build Rust |
| Faults of 0.14.0, which the redesign of changes was to fix | 7 |
| Scale | 3 |
| The firmware, and `modem-latest-not-stale` | 3 |

# The tests and judges that changed in 0.4.0

A model that wrote none of the changes read every line that was altered or removed since 89fbf0b in a test, a unit test, `crates/check`, the search and `faults/`, up to
b4529e5. It went by the diff, and then by each author's reasons. Unless a row says otherwise, the verdict comes from reading.

## Eased without cause, and restored

| Test | What was eased | Now |
|---|---|---|
| `any_entry_reads_back_within_its_bound` | An entry with long lags could come back `Cramped` with any claim, commit or values, even if it had no memo | The whole entry is compared, and only one with a memo may be cramped |
| The air time on `sx1262-sf5` | 120 s, where a run takes about 102 | 105 s |
| `plant-bugs` | No bug named the fence's model check any more, so nothing showed that it can fail | [One does](bugs/a-model-check-that-did-not-repeat.md#the-planted-bugs) |

## Eased, as the cost of a fix

| Test or judge | Change | Verdict |
|---|---|---|
| `the_main_job_fits_half_a_second_of_air…` | 0.5 and 15 s became 1.25 and 30 s | The old test was right, and the product is slower: [two attempts](two-attempts-and-an-endorsement.md) take 1.23 s, and 26 to 29 s. The new limits are as close as can be. Half a second is no longer met |
| `a_run_takes_two_syncs` | 200 became 400 | Still exact. The saves are as many, and [each has two phases](bugs/a-damaged-last-commit.md) |
| Both judges, on progress | A quorum that needs rovers with lost disks is owed no run, unless all are there or one has the run before | The old rule demanded the commits that [undid a run](bugs/lost-disks-count-toward-a-quorum.md). With no lost disk nothing changes, and a missing outcome is still a breach. They excuse a little more than the product needs: any rollback, noticed or not, and until a commit, where holding a motion is enough. A record showed neither. Since 0.5.0 it says which rollbacks cannot be noticed, and those excuse nothing |
| `a_relay_that_restarts_plays_no_more_of_its_run…` | Replaced by `a_listeners_draws_never_sound_twice` and the test of a planned roll call | A slot may now be played twice. What leaked was the draws, and those are tested on both clocks, with older disks too, and with a control |
| `over_1000_runs_memory_stays_flat…` | The limits stand, but the dev build that it measures was made smaller: the station is optimised for size, and libraries lose their debug and overflow checks | A mild easing. The code had grown to the edge of 16 MiB. Growth over the runs is held as before, and users run the release build. But no test has the libraries' own checks now |

## The old test was wrong

| Test or judge | Why |
|---|---|
| `only_the_head_tells_a_damaged_last_write_from_a_torn_one` | It asserted the loss of a write. Its successor is stricter. The half that had a sound head is within `a_damaged_store_is_whole_or_reported_and_is_never_changed` |
| `nothing_is_said_to_hold_without_evidence` | Its story had rovers that were up and told nothing, which is now a breach. All of them abort now, and the verdicts are the same |
| `restarts_across_the_starts_of_runs_fill_the_ledger…` | It asserted that inputs are refused. It now demands all 600, and bounds their bytes |
| `a_later_epoch_supersedes_one_that_has_not_begun` | It made two epochs with one number. It now expects the refusal, and still that no station goes back |
| `a_fleet_on_modems_counts_a_rover…` | Its clock leapt a period at a time and passed for a real one, which a station must doubt. It now says that it is virtual, and no assertion changed. So this test no longer has the driver on a real clock |
| `check`, on the coordinator | It let a deposed one keep its claim. It follows the manual now |
| `a_shared_socket_lies_apart_from_the_keys…` | It expected an alarm for a removed socket. It now expects the socket back, and the alarm while that fails |

## As strict, or stricter

| Test or judge | Change |
|---|---|
| `check`, on outcomes, fates, first runs and undone runs; `faults/verify.py`, on undone runs | They excuse less |
| `a_stray_point_is_named` | An error where it was a warning |
| The committee's test, and the guard on a late name | They went with their mechanism. Four guards hold the new rules, and each finds its planted bug. No test gave the fence's frames in any order until 0.5.0 |
| The model check's hash of a store | It leaves out the count of writes and the inputs' numbers, which format 5 did not have there |
| The pinned frames, and the announcement's digest | Recorded again, each with a new version |
| `book::tests`, `fence/hiding.rs`, `upgrade.rs`, `golden.rs`, `epochs.rs`, `over_the_air.rs`, `a_new_period_counts…`, the timekeeper, the shards, the modem's mock | Only set-up, names or a new file in `identity` |

## Promises that became weaker

| Promise | Change | Verdict |
|---|---|---|
| A sound disk never says `lost` | But for a correction whose season closed before a run counted it | Weaker. The old answer was `counted`, and [ate the next season's inputs](bugs/a-new-season-took-the-wrong-amount-off.md) |
| Progress | Lost disks count as above | Weaker, for the sake of promise 2 |
| 5% of the disks may be lost between two commits | They are counted from the start of the first, and one voter must keep its disk and not be retired | Weaker for rollbacks that nobody can notice, where the old text was false. Stronger for wipes |
| `unknown` | Also for an unanswered input whose key has expired | The old answer was a false `lost` |
| The root may fail at any moment | A run is lost if the roots of both attempts die in it | Weaker, and [restored in 0.5.0](bugs/a-run-was-lost-with-both-its-roots.md) |

# A run that was followed could count though nobody ever told its result

Found at 89fbf0b by a model that did not write the code, in an independent test of the core on a fence (`season-drops-input-of-aborted-run`, `known-24-aborted-run-counts`). The last run of
a season aborted at every rover after its motion was saved. The next season built on it, so its inputs were in no result of either season.

## Cause

A rover kept one such result, in memory, and learned it only if it committed the very run that followed. A restart, an epoch, a second such run, or missing that one run lost it. Relays kept none, though a run can build on a book that only they hold.

## Fix

- Every station keeps the results of the motions that it has held since its last commit, and a rover keeps them on its disk. One that stopped between its vote and the deadline works the result out as it starts.
- A book lists the runs that it builds on though no entry showed their commit. That list is empty as a rule. A station that commits any later run learns those that are listed, and passes them on.

We first meant to send a bit for each of the last 32 runs. A night of runs with no motion would have pushed the run out of those.

Tests: `a_run_that_nobody_committed_is_learned_once_it_is_followed_whatever_comes_between`, `a_run_that_a_blackout_cut_short_is_learned_once_it_is_followed`, and the control `a_run_that_was_passed_over_is_never_learned`.

It costs a byte of each motion and one for each listed run, and two small records in writes that were made anyway. A run whose every holder loses its disk is not learned.

## What 0.4.0 left

A model that read that fix named two cases, and the tests for them showed two more.

| Case | Cause | Fix |
|---|---|---|
| Over 32 such runs in a row: the earliest were not learned | A book lists 32, and a station kept as many | A station keeps them all, and each names the latest of them that it builds on. One that is proven proves those behind it |
| An epoch `--without-old-quorum` came between | A book listed runs by number, and an earlier epoch may have gone on to runs of the same numbers, so its results were dropped | A book lists the epoch too |
| Two epochs each saved a motion in one run, and a rover that held the one that was passed over **learned it as the result** | The same | The same |
| After a night with no commit, a rover missed the first one, and never learned what that had followed | A run left the list by its own age | The list stays for 32 runs after the last that added to it |

The tests are two more cases of the first test above, `a_run_of_another_epoch_with_the_same_number_is_not_taken_for_the_one_that_was_followed`, and
`a_rover_that_misses_the_first_commit_after_a_night_still_learns_what_that_followed`. Each test failed without the fix.

It costs 3 bytes more in a motion that lists any run, and the two records change with format 7. [Each result is written once](unproven-results-grew-every-write.md).
A holder that is away for the 32 runs after that commit, or misses over 32 such runs in a row, learns nothing, as for any [missed result](../../docs/algorithms.md#a-missed-result). A list with no bound would have let a motion outgrow its room for good.

Our first list named the run itself, and a rover that had restarted in that run then learned its result before the deadline. The search found that in 3 seeds of 300.

## Such a run must be followed

`known-24-aborted-run-counts` asks for more: that a run which every rover aborted does not count. No rule can give that. In the case, all twelve save run 2 and lose touch, and run 3 does not hear rover 3.
Take a second history in which the votes reached rover 3 alone before it drove away, so that it committed. The other eleven hear the same frames in both. They must commit run 3, since they are a quorum and
rover 3 may be dead. In the second history they must follow run 2, or undo a commit. So they follow it in the first too. Another round of votes only moves the last message.

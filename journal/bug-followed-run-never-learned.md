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

It costs a byte of each motion and one for each listed run, and two small records in writes that were made anyway. Of more than 32 such runs in a row, the earliest are not learned. Nor is a run whose every holder loses its disk.

## Such a run must be followed

`known-24-aborted-run-counts` asks for more: that a run which every rover aborted does not count. No rule can give that. In the case, all twelve save run 2 and lose touch, and run 3 does not hear rover 3.
Take a second history in which the votes reached rover 3 alone before it drove away, so that it committed. The other eleven hear the same frames in both. They must commit run 3, since they are a quorum and
rover 3 may be dead. In the second history they must follow run 2, or undo a commit. So they follow it in the first too. Another round of votes only moves the last message.

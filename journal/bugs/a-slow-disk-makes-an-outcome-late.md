# A slow disk made an outcome late

**Found** as a known limit of 0.3.0. In `known-27-slow-disk-late-outcome` a card takes 1.5 s a sync, and its rover said `pending` for 2 s after the
deadline. On a full disk it said so until there was room.

**Cause.** An outcome was told only once it was saved.

**Fix.** A rover whose motion has had the time of a save, and is not on the disk by the guard slot, aborts, and keeps the result as learned. An abort is told at the deadline, saved or not:
a crash can leave no record of it, but never a commit.

We first meant to rewrite a commit whose save had not begun by the deadline. By then the rover has acted on it, in its term, its memos and its orders. Deciding at the guard slot needs no new state.
Aborting whenever the last save was late would catch more, but one slow sync would then cost two runs.

**What cannot be fixed.** Take a rover whose disk has been on time, and which has begun to save `committed`. In one history the sync returns just before the deadline. The rover says `committed`,
and must keep that after a restart. In another it returns just after. Let both lose power a moment later: their disks are the same, so the second says
`committed` after its restart too. At the deadline it did not know whether the write would land. So:

| At the deadline it says | It is wrong if |
|---|---|
| `aborted` | The write lands, and the power goes before another can undo it. The run then turns from aborted to committed |
| `committed` | The power goes before the write lands. A commit that was confirmed is then not kept |
| `pending` | Never. It is late |

A second record, to say that the first was in time, has the same two histories one write later. A card that is only a little too slow is in the same place, if its motion is saved while the votes are counted.

**Tests.** `a_disk_that_stalls_still_lets_a_run_end_at_its_deadline`, which was expected to fail before, and `a_rover_whose_motion_is_not_saved_in_time_aborts_at_the_deadline_and_learns_the_result`.
`known_issue_a_disk_that_stalls_after_the_vote_lets_the_run_end_at_its_deadline` is the rest.

**Cost.** A rover whose card is always that slow commits nothing, and its inputs wait until the card is changed or `save_ms` is raised. It has an alarm.

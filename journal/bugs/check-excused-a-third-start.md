# The judges excused a third start, and had blind spots

**Found by** a reading of the tests that had been eased between 0.7.0 and 0.10.0.

**How it showed.** `check` and `faults verify` did not owe a rover its next run after three starts with no commit between, though the promises make no such exception. `check` would also have failed an order that a sound disk rightly calls `unknown`. No test noticed if the author of a motion was chosen without regard to what it had heard, and one clause of the search's judge of quorums had never been seen to fail.

**Fix.** Both judges now owe that run, and `check` says how many such memberships were missed. It lets an order be `unknown` on a sound disk only if the sender was away until the order's last run, while the receipts of other runs waited.

**What then failed.** Seven of the search's tests. With `--orders`, seeds 0 to 59 have 436 of 457 members in their calm runs, which is 95.4%. The system is not fixed. Any earlier start may have written the row, only its salt tells it from a copy, and the salts are independent. So a claim needs 16 bits for each start, and [any fixed room only moves the limit](../owing-a-restarted-rover-its-run.md). The search therefore prints that share as a known failure and holds all other memberships to 99%, and `known_issue_rovers_are_members_after_storms_of_restarts` is expected to fail.

**The blind spots.** Each has a test and a planted bug now.

| Planted bug | Found by | What it took |
|---|---|---|
| Every deputy counts as having heard nothing | `a_deputy_that_has_missed_the_entries_is_not_the_author` | The deputy must be deaf through the pool too. On a fence of 1 km the test found nothing, and on one of 4 km it does |
| The vote never passes to added rovers | The judge's "decided on too few votes", in `a_quorum_of_the_old_roster_decides_nothing_…` | One dead rover, so that no run counts everyone |

**Cost.** A record with many restarts can now fail on progress.

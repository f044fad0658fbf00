# Two copies of one rover changed a post's rate

**Found by** reasoning, when [the law with a leader](a-leader-in-each-contest.md#what-it-costs) was made. It was a known issue of 0.6.0.

**Cause.** That law gives each id a number, and a draw names the number that leads. Two copies have one number, so they led together and collided. While both contended in one cell, a post there heard 1.4% fewer frames in a fleet of 800.

**Fix.** Where listeners have spares, as they do by default, contests use Gauss's rule again. Every contender tosses its own coin at one level, so a copy is one more contender. The rate is the same to within 0.01%, for any number up to the class's rovers, the three stations of the mast, and one more.

**Tests.** `copies_of_rovers_leave_the_rate_of_a_contest_as_it_is`, which was seen to fail without the fix, and `equals_are_heard_as_often_in_any_number_with_copies_among_them`.

**Cost.** A frame takes 9.0 rounds in place of 7.3 for 800 rovers, and 5.4 in place of 3.3 for 12. No phase is longer, so the entries have less time to spare. These are from the example `phases` with `--fleets 2`, and 5% of the stations down:

| Options | Runs | Members before | After | Entries used by half of the runs, before | After |
|---|---|---|---|---|---|
| `--camps 40 --one-end --loss 0.1` | 12 | 99.96% | 99.90% | 75% | 94% |
| `--rovers 200 --km 8 --camps 40 --one-end` | 48 | 97.92% | 97.89% | 40% | 56% |
| `--rovers 200 --km 8 --camps 40 --floor-fence --loss 0.1` | 48 | 96.86% | 96.69% | 67% | 87% |
| `--rovers 12 --km 1 --camps 12 --floor-fence --loss 0.1` | 300 | 97.31% | 97.31% | 24% | 33% |

The draws of a cell have changed, so all stations of a fence must be upgraded together. Their frames do not open across the releases, so no rover or spare follows a listener of the other law.

**A wrong guess.** We had held that this law needed longer entries, which not every period has room for, and had not measured it. Most of the entries' time goes to second seats, which a run can mostly do without.

**Not taken.** A number for each start, and not for each id, would let two different rovers draw the same one, which is worse.

## What stays open

A fence with no spares keeps the leader, and its leak of about 2%. Its entries are sized for a law with a ceiling, which is faster still, so Gauss's rule would cost it more. That has not been tried.
It is `known_issue_with_no_spares_two_copies_of_one_rover_in_one_cell_change_its_rate`. Two copies whose call signs match still share a seat, on any fence.

# Two copies of one rover change a post's rate

**Found by** reasoning, when [the law with a leader](../a-leader-in-each-contest.md#what-it-costs) was made. It is now limited to the run in which the copies meet.

**Cause.** That law gives each id a number, and a draw names the number that leads. Two copies have one number, so they lead together and collide. While both contend in one cell, a post there hears 1.4% fewer frames in a fleet of 800.

**Test.** `known_issue_two_copies_of_one_rover_that_have_not_met_…`.

## The attempt

Commit `dee3256` used Gauss's rule wherever listeners have spares. Every contender tosses its own coin at one level, so a copy is one more contender, and the leak was gone.
But a frame then takes 9.0 rounds in place of 7.3 for 800 rovers, and 5.4 in place of 3.3 for 12. We left the phases as long as they were, since their lengths set the periods of released fleets.

At first that looked cheap. These are from the example `phases` with `--fleets 2`, and 5% of the stations down:

| Options | Runs | Members before | After | Entries used by half of the runs, before | After |
|---|---|---|---|---|---|
| `--camps 40 --one-end --loss 0.1` | 12 | 99.96% | 99.90% | 75% | 94% |
| `--rovers 200 --km 8 --camps 40 --one-end` | 48 | 97.92% | 97.89% | 40% | 56% |
| `--rovers 200 --km 8 --camps 40 --floor-fence --loss 0.1` | 48 | 96.86% | 96.69% | 67% | 87% |
| `--rovers 12 --km 1 --camps 12 --floor-fence --loss 0.1` | 300 | 97.31% | 97.31% | 24% | 33% |

But `everyone_is_counted_with_every_field_order_and_camp_at_its_largest` then failed: with no fault at all, a run left out one rover of 133. That would meet fleets in plain use, while the leak needs a copy that runs beside its original. So we took the attempt back.

A cure needs entries that are about a quarter longer, and more in small fleets. A fleet whose period has no room for that would have to keep today's law beside the new one. Two copies whose call signs match would still share a seat.

**Not taken.** A number for each start, and not for each id, would let two different rovers draw the same one, which is worse.

## Taking turns

A start that has heard its copy seated now contends only in every other contest of the next run, and the order of their call signs says which. The law is exact for any crowd with one of them, so the leak no longer adds up while they stay together.
It costs other rovers nothing. `two_copies_that_have_met_never_contend_together` holds it.

The run in which they meet is as before, and so are three copies. No law with a leader can mend that: two copies sound like two rovers only if every rover has the same chance to speak in every round.

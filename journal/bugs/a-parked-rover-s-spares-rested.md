# The spares of a parked rover rested while its algorithm overran

**Found by** a model, while it [mended the same leak for relays](spares-showed-a-slow-algorithm.md). It was a known issue of 0.6.0. An algorithm's time depends on the inputs, and a post could hear whether it outlasted the gap between runs.

**Cause.** A parked rover has voted for the motion, and to go on with an older book could undo a committed run. So it waits for its algorithm, and sent filler meanwhile, in the roll call too. Spares work only where their relay has answered.

**Fix.** An answer needs no book: it says that the relay is up, and tells its salt. Whenever the node gives no frame for a roll call that the radio is pledged to, an `Understudy` on the radio's thread gives that answer.
It goes with the epoch's draws, so it also serves in an epoch that the node has yet to begin.

The radio's thread used to wait 500 ms for a node before it went on alone, which would have made the answer late. It no longer waits for one that is at the algorithm of an earlier run, and on a fence its wait at a run's end stops short of the next run.

**Tests.** `the_spare_of_a_parked_rover_stays_at_work_while_the_algorithm_overruns`, which was an expected failure, and `it_stays_at_work_in_an_epoch_that_the_parked_rover_has_yet_to_begin`. The second found [another bug](a-skipped-run-called-the-algorithm.md).

**Cost.** A relay's radio thread now holds the key that seals frames, behind a type that can only answer a roll call. It is erased with the schedule's.
A parked rover that waits counts as up, though it carries nothing, so `relays_down` may not name it. The schedule and the frames are as they were.

**Not taken.** The node could play on as a relay and close its run later. It would then have to take up a book of one epoch in the next.

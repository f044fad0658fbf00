# A rover that had missed an epoch said `pending` past the deadline

**Found by** an independent test of changes of a running fleet. In the stand-in, a rover that had missed an epoch by hand, or a longer period on the real clock, never ended its runs. That breaks promise 1.

**Cause.** A real radio has the time whatever the fleet plays, but the channel gave it none. It timed a refused station only if that had the fleet's operator key. It also withheld any run beyond the fleet's next, and a shorter period is beyond that for good.

**Fix.** The channel times every station of the same fleet. One whose own count has got ahead is told the fleet's starts and deadlines. To tell it its own would have it abort runs that the fleet has yet to play.

**Tests.** `a_rover_that_missed_an_epoch_by_hand_aborts_at_each_deadline` in `tests/changes.rs`, and `on_the_real_clock_a_rover_that_has_missed_a_longer_period_ends_every_run` in `tests/epochs/missed.rs`.

**Cost.** None.

# An order that was lost in mid-run came after its countermand

**Found by** an independent test of the core, as `finds/tally/order-lost-in-mid-run-overtakes-a-later-one`.

**Cause.** A new log leaves a period's first places to the orders that the lost one took. It stopped doing so with its first book. The run under way brings that, though the period goes on until the next run starts.

**Fix.** It does so for the whole period in which it started.

**Cost.** None.

**Left.** That run is only in memory, so a second start in the same period forgets it. A backup of the log, or hardware that comes back, leaves no places.

**Test.** `an_order_that_is_lost_in_mid_run_stays_before_a_later_one`, which failed before.

## An attempt at the backup

We left the places free after any start with `was_put_back`. The test still failed: that sign is a store which is older than its log, and a backup of both shows none.

Leaving them free after every start would be wrong. A rover starts from the same bytes in mid-period, takes a new order A, and then B with that period as its `given`. In one history the bytes are a backup, and B came first. In the other nothing was lost, and B came second, but its first sending never arrived. The order that is right for one is wrong for the other. A second start after a lost log has no such excuse, and is still open.

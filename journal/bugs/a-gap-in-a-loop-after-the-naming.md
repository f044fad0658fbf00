# A gap that opened in a loop after the naming excluded every rover behind it

Found in 0.4.0 by an independent test of the air, by a model: `loop-breaks-after-the-naming`. Six relays of 141 died during the entries. The fence stayed whole, but only 189 of 227 owed rovers were members.

**Cause.** Hops date from the naming. [Stranded relays](one-relay-dams-the-gather.md) turn entries back by a hop in two periods, which is too slow for half a loop. The root had a quorum from the other side, so there was no second attempt.

**Fix.** A relay that loses a neighbour in the first gather, and then lacks a third of them, looks on the map for a long way round. If there is one it sends word of the gap, and the root leaves the motion to the second attempt.
That has a new naming, and starts from all that the first has gathered. A motion that needs both spreads is not put off. The case then has 227 of 227.

The fix showed another fault. A relay passed a blob on only if a piece of it was news, so orders that it had overheard in the first attempt never reached the second root's draft. It now takes on any that it holds.

**Test.** `a_gap_that_opens_in_a_loop_after_the_naming_costs_none_either`, which failed without the fix.

**Cost.** No air time. Such a run has no attempt to spare. A gap that opens in the second gather too can still cost members.

**Tried first.** We let a relay be stranded after one period if a neighbour was. That gave 194 of 227, and was never committed to main.

# Two changes in a row lost a run

**Found by** an independent test of stress at the customer's size, by a model, as `two-changes-lose-a-run`. With 320 rovers and no fault, `fleet replace` in two periods in a row made every rover abort the first epoch's first run with `fetching-book`. A fleet of 319 lost nothing.

**Cause.** In an epoch's first run the relays have no book, and rovers hand it in. In a large fleet, a rover with a parcel that the fence lacks left the book to the others. A new epoch clears the memory of what has been delivered,
so every rover took the second epoch's announcement for such a parcel, and no others were left. The same happened if every rover had an order.

**Fix.** There are three parts.

- An invitation already names the root's announcement. A station that has the same one now counts it as delivered, which needs no memory.
- The echo that grants the parcels says whether another seat wanted them as much. If so, the rover brings the book first. So only a cell with exactly one such rover is spared, and most cells never are.
- A sender of orders gives the book half of the turns that its orders leave over. That covers a fleet with exactly one sender in each camp.

All of this changes only what sealed frames say.

**Tests.** The three in `crates/sim/tests/sim/changeovers.rs`. Each failed before the fix.

**Cost.** One bit in an echo, which had it to spare. Two senders of orders in one cell may both wait a run when the relays need the book.

**Not taken.** If every rover gave the book a fixed share of its turns, a lone announcement would lose that share too, and it has no run to spare.

# An order missed an epoch's first run

**Found by** the project's test of a theft, which had then been changed to give its order a run later.

**How it showed.** In five fleets of 6 to 200 rovers, 21 of 30 orders missed the run. One whose last run that was expired with no fault at all.

**Cause.** Relays begin an epoch with no book, so every rover wants its cell's parcels for that, and all want them equally. The first seat got them, and the sender had no turn. The same happened whenever a whole cell held an announcement that the fence lacked.

**Fix.** The lowest bit of a rover's urgency now says that it has orders too, so it wins such a tie and brings both. The turns were planned for a whole motion, and a book has no orders in it, so the room was there.

**Test.** `an_epoch_s_first_run_carries_an_order_beside_the_book`.

**Cost.** None on the air. Within one cell, orders that have waited for over about 2,000 runs count as equally old.

**What is left.** Among 200 rovers in five camps, a sender with one cell spends all its 14 turns on the book, and an order of 512 bytes still waits a run. We had it turn to its orders after its cell's share of nine sums, which left them one turn short. Leaving out the state as well did not pass the test either, so both were taken out. It needs more turns.

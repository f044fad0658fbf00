# Orders that had arrived were called expired

**Found by** an independent test of the core.

**How it showed.** Three rovers each had 25 orders carried and were then switched off. All 75 arrived, and 11 ended `expired`. A sender that was cut off just after its order was carried said `expired` too, while the receipt waited for it.

**Cause.** The book keeps 64 receipts, and a motion that is short of room keeps fewer. The rest were dropped with no sign. And an order expired by the clock alone, whether or not its sender had seen the run that held its receipt.

**Fix.** Orders that one run carries from one sender to one addressee arrive together, so when receipts are short of room, one stands for them all. Whenever any goes, the book keeps a mark with the last run that it has forgotten. A sender that comes back after an order's last run, and finds that mark, says `unknown`. An order that is known to have been carried stays `carried` until its sender commits a later run.

The first fix left no mark for a receipt that another stood for. An independent test showed that a sender which dies in the carrying run does not know which orders went together, and still said `expired`. It also showed a sender that was cut off within that run saying `expired`, and later `delivered`. So an order now also waits for a commit if its sender heard anybody in a run that it aborted. One that heard nobody was never asked for its orders, and they expire on time.

Raising the 64 was rejected, since a short motion drops receipts however many the book may hold.

**Tests.** `an_order_whose_receipt_had_no_room_is_not_called_expired` and `a_carried_order_does_not_expire_while_its_receipt_may_be_waiting`, in `crates/sim/tests/sim/orders.rs`.

**Cost.** A sender in a minority, or one that restarts out of reach, says `expired` only once it commits again. The mark takes the room of one receipt. Rovers must agree on it, so it is a change of the frames.

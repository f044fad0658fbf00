# An order for a rover that came for one run at a time ended `expired`

**Found by** an independent test of runs, orders and recovery.

**How it showed.** The addressee was in reach for every second run. It had the order in its inbox from run 4, eleven runs carried it, and its sender called it `expired`.

**Cause.** There were two. The sender offered the order again in the run after its addressee was heard, which was always one that the addressee missed. And only an entry in the very next run was a receipt, so even a run that the addressee had committed showed nothing.

**Fix.** If the addressee entered the carrying run, the book keeps the dispatch until that rover's next entry, for up to 32 runs. That entry still names the run as its last commit. The order neither expires nor is offered meanwhile. Since a receipt can now come late, it stays until the sender has committed a run that is sure to have shown it.

If the addressee did not enter, an order that has a last run is offered to every run, and so is one whose addressee has come and gone. That ends once the rover has been unheard for 32 runs. Such a repeat bids below any order that waits, so it takes only spare room.

An independent test of the fix found two faults. Repeats rode behind their sender's new order under its bid, and crowded out other senders, so they now go only by themselves. And beyond 64 awaited orders, those whose dispatch a twin stood for expired early, so they now wait with it.

| Not taken | Why |
|---|---|
| A learned result is a receipt | An entry has no room to name one, and an answer in a bundle would compete for the parcels with the state that a returning rover needs |
| Repeat every order in every run | An order to a dead rover would be in 32 results, where it is in one |

**Tests.** `crates/sim/tests/sim/receipts.rs`.

**Cost.** It is a change of the frames. An order with a last run can be in up to 32 results while its addressee is away. One whose addressee dies in the carrying run is called `expired` up to 32 runs later than before.

**What is left.** An addressee that only learns the order, and commits no run that carries it, still gives no receipt. That now takes an absence of over 32 runs, a return after the last run, runs that are full of other orders, or a sender that has a new order in each. An order to all still needs its quorum of receipts in the very next run.

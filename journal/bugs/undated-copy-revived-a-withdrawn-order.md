# An undated copy revived a withdrawn order

**Found by** an independent test of the known bugs.

**How it showed.** An order was `withdrawn`. After nine more withdrawals and a lost log, a late copy of its request was delivered. So was one whose withdrawal 0.14.0 had confirmed.

**Cause.** The snapshot keeps eight withdrawals, and a sign of the last that it forgot. Only an order with a `given` was compared with that sign, and one with none was taken for new. 0.14.0 never had a run commit a withdrawal.

**Fix.** A keyed order with no `given` may be up to a day old. If a withdrawal of that day may be forgotten, it is refused as `undated`. A rover that is still recovering cannot tell yet, so it takes the order, and gives it up with an alarm if the sign turns out to be there. A client that knows its key to be new says `first`. Urgent orders are never refused. The upgrade has runs commit each earlier withdrawal, in spare room.

**Not chosen.** Refusing every undated order after a lost log, which costs bare clients a day in fleets that have withdrawn nothing. Having clients send today's run as `given`: in the period of the loss, that means "the lost log had it", and ranks it first.

**Cost.** One more field in the request. A bare client must send it for a day after such a loss.

**Test.** `an_undated_copy_of_an_order_whose_withdrawal_is_forgotten_is_never_carried`.

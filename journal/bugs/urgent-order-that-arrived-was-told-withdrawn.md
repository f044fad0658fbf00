# An urgent order that had arrived was told `withdrawn`

**Found by** an independent test of the clients.

**How it showed.** While the fence was broken, "Leave the canyon" reached its addressee in an aborted run. It was then withdrawn, and `--withdraw --wait` exited 0. Another passed its last run, and was `expired`. Both stayed in the inbox.

**Cause.** An addressee noted a receipt only for an order that a commit had carried.

**Fix.** It notes one for an urgent order however that came. It sends that once it sees a withdrawal, or at once if the order has a last run. It does not send it sooner, since the sender would stop repeating the order before a commit had taken it to every rover. An urgent order to all keeps its `heard` when it ends, and `order` says that rovers may have it.

The same question serves a sender that was away while the snapshot forgot its receipt. It calls the order `unknown` as before, and withdraws it in spare room, so an addressee that holds it says so again (`a_sender_that_has_missed_a_receipt_asks_for_it_again`).

**Cost.** `delivered` can name a run whose result lacks the order. The checker now allows that where the addressee's own report has received it by that run.

**Test.** `one_that_has_arrived_with_no_quorum_is_called_neither_withdrawn_nor_expired`.

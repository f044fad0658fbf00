# `inbox` listed a rover's orders of one period in the wrong order

**Found by** a model that read the code.

**How it showed.** A rover took "go" and "stop", lost its store, and took "return". The first two were sent again, and the inbox ended with "go".

**Cause.** An order's only time was `given`, which is a run. Within one, the inbox kept the order in which runs had carried them.

**Fix.** An order has a `place` among its sender's orders of that period, and `inbox` sorts by it. The own entry keeps the places of the last 64, so one that is sent again has its old place, and no client need know it.
Two senders share no clock finer than a run, so their orders of one period still have no order.

**Test.** `an_inbox_has_a_rovers_orders_of_one_period_as_they_were_given_however_they_are_sent_again`, which fails without the fix.

**Cost.** Up to 5 bytes of a bundle for each order after a period's first, within the room that it had. About 13 bytes in each write for each of the last 64 orders.

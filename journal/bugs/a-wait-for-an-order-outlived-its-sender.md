# `order --wait` never ended at hardware that was shut out

**Found by** an independent test of the core and the clients, by reading.

**Cause.** A station that an epoch shuts out refuses new orders, but those that it had taken stayed open, and nothing ended a wait for them.

**Fix.** Once the station's last run is over, a wait for an open order is refused with `shut-out`, and the message names the way on. A question with no wait still gets the status.

We did not end the order. A later epoch can take the hardware back, and an acknowledged order is then still owed its runs.

**Test.** `a_wait_for_an_order_ends_once_its_sender_is_shut_out`.

**Cost.** None.

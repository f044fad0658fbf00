# `inbox` listed an older order last, and an expired one as live

Found by independent tests of the leads on loss and of the clients, by models (`inbox-not-in-given-order`, `inbox-expired-order-shown-live`).

**Cause.** `Client::inbox` kept the order of the runs that carried them. It aged them by the last run that the station had seen, even if it had been off since and had no clock.

**Fix.** It sorts by `given` before it drops repeats, so a repeat has its earliest age. It takes the time from `latest`, which asks the radio, and otherwise marks each order `stale`.
The command then warns, and says "or more". An event is `stale` while the station has no clock. A refusal would have kept a rover from its orders.

**Test.** `an_inbox_is_in_the_order_of_giving_through_a_wipe_and_admits_that_it_has_no_clock`.

**Cost.** Up to a second when the radio does not answer.

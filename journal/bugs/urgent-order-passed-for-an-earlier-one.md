# An urgent order passed for an earlier one

**Found by** an independent test of base camp.

**How it showed.** A sender repeated an unanswered order with `--urgent`. The command exited 0, and no console raised an alarm. A replaced rover sent its own `alarm-1`, was told `delivered`, and the message was born cleared by the clearing of the old hardware's.

**Cause.** Three places each had their own idea of "the same order", and none had `given` or `urgent`: the outbox, the clients' inbox and the gateway's. The snapshot has a fourth, the order's content. By that, a receipt or a withdrawal that the old hardware left behind stopped the new order before any run had carried it. No test from outside had shown that one.

**Fix.** A key with another urgency is `key-reused`. `CarriedOrder::identity` has `given` and `urgent`, and the inbox, the event stream and the gateway all use it. A receipt or a withdrawal from before an urgent order's `given` is not that order's. For a plain order it still is, so that a withdrawal stops a late copy that has no date. The clients' notes no longer give an urgent order an old `given`, unless it was withdrawn.

**What failed.** The first fix hashed `given` into an urgent order's content. An independent test of upgrades showed that receipts and withdrawals of 0.15.0 then matched no letter, so orders that had arrived were told `withdrawn`. Sealed bundles cannot be converted, so the content stays as it was.

**Cost.** A waiting order can no longer be made urgent under its key. An order that is sent again with no `given` after a lost log shows twice.

**Tests.** `a_key_that_comes_again_with_another_urgency_is_refused_while_open_and_after`, `an_urgent_order_with_a_noted_key_is_new_to_a_rover_that_has_forgotten_it`, `no_receipt_or_withdrawal_of_earlier_hardware_stops_an_urgent_order_with_the_same_key`.

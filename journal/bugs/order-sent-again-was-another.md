# An order that was sent again could pass for a new one

Found by an independent test of the clients, by a model (`resent-order-looks-newest`), and by reading.

**How it showed.** After its sender lost a disk, `order --wait` sent "go north" again, and it arrived as newer than the "come back" that had replaced it. By reading, one
whose last run had passed was refused as if it could not have arrived, and one with no key was saved after `not-saved`, beside the client's second attempt.

**Cause.** The API neither told nor took the run before which an order was given. The outbox kept an order whose random key nobody had been told.

**Fix.** An answer has `given`, and a client sends it back, as `advance_order` and `--given` do. The outbox keeps apart the run at which this disk took the order, or the recovery
would give it up as one from an old disk. If the last run has passed it is `expired`, and a receipt can still make it `delivered`. An order with no key is withdrawn when
its answer is an error, and no order is offered while its withdrawal waits for the disk.

**Tests.** `an_order_that_is_sent_again_after_a_wipe_keeps_its_age_and_may_have_expired`, `an_order_with_no_key_that_was_not_saved_in_time_is_never_carried` and
`an_order_is_not_offered_while_its_withdrawal_waits_for_the_disk`.

The finder's script took the first line on stderr for the acknowledgement, and that is now the key. With one line skipped it passes.

Withdrawing an order with no key [was not enough](a-refused-order-was-still-offered.md). Nothing changes on the air.

**Cost.** The outbox keeps one more run for each order, in store format 6. A client must send `given` back, and a struct literal of `NewOrder`, `OrderReport` or `Order` needs it.

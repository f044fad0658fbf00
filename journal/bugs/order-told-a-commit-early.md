# An order's status showed a commit before the deadline, and a withdrawn order opened again

Found by two independent tests of the clients, by models (`order-tells-a-commit-early`, `withdrawn-order-reopens`).

**Cause.** The outbox takes a run's news at the guard slot. It hid that by guessing the earlier fate: `delivered` was told as `carried` until the run after the
carrying one was over. But any later run may bring the receipt, and the fate before may have been `withdrawn`. By reading, `expired` was not hidden at all.

**Fix.** The outbox saves what was told of each order that a run changes, and tells that until the run's deadline. A withdrawal in that time changes both.

**Test.** `no_fate_changes_before_a_deadline_and_a_withdrawn_order_does_not_reopen`.

**Cost.** A few bytes in a write that was made anyway. Keeping it in memory would have needed no new layout, but a restart before the deadline would have told.

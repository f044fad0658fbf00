# An order was told as `expired`, and then as `withdrawn`

**Found by** an independent test of the clients, by a model, which saw it once. Another model found the cause by reading, and showed it in the simulator.

**How it showed.** A client withdrew an order in the last moment before the deadline at which it expired. It was told `expired`, and later `withdrawn`. Neither
was false, but an order should end once.

**Cause.** A run's expiry is saved at the guard slot, and veiled until the deadline. A withdrawal in between replaces it, but clients are told what the disk has. If the
deadline came before the withdrawal's write, they saw the expiry for as long as that write took.

**Fix.** While the disk says `expired` and a withdrawal is on its way to it, the order is told as it was before the deadline. If the station dies first, it is
`expired`, and nobody was told otherwise.

**Test.** `an_order_is_not_called_expired_while_its_withdrawal_waits_for_the_disk`, which failed without the fix. It was not played on real processes.

**Cost.** Such an order stays open for the time of one write after the deadline.

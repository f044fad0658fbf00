# An order that had arrived ended `expired` after a wipe

Found by an independent test of orders on real processes, in 7 of 13 plays with lost disks. 0.14.0 does the same.

The order arrived, and its sender saved the receipt, so the snapshot dropped that. Then the sender's store was wiped. Its client got `no-record`,
and sent the order again with its `given`. No run carried it before its last, so it ended `expired`, which an operator reads as "did not arrive".

Nothing that is left can tell this history from one in which no run carried it. So an order that the log knows to have been taken before, or may have
forgotten, now ends `unknown` if no receipt comes. One that only a gateway's queue had dated, and no disk had taken, still ends `expired`.

It costs the outbox one id for each such order while that is open. It is fixed for `expired`. A withdrawal of such an order is still told `withdrawn`, which promises only that no later run carries it.

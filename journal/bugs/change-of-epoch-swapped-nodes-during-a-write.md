# A change of epoch swapped nodes during a write, and lost what clients had been told

**Found** by independent tests of the clients and of epochs, by a model, on 0.3.0.

| Case | Showed |
|---|---|
| `acked-input-lost-at-epoch` | An input was acknowledged before it was written, and a kill lost it |
| `epoch-drops-a-write` | A write was never made, so keys were forgotten and counted twice |
| `withdrawal-lost-at-epoch` | Withdrawn orders were delivered |
| `withdrawals-hold-old-epoch` | A client that kept withdrawing held its rover in the old epoch |

**Cause.** The next epoch's node was booted from the store once no save was under way, and swapped in some syncs later. A withdrawal
could start a write on the old node in between. Its end was reported to the new node, which took it for the end of its own.
`succeed` then copied a chosen list of fields. By reading, the same end could as well have cast a vote or confirmed an order.

**Fix.** There is no second node. `Node::succeed` takes the running one into the next fleet in place, with its write in flight, its
waiting inputs and its unsaved outcomes. Inputs on their way are moved to their fields' new places. It and `Account::succeed` name
every field, so a new one does not compile until it has been thought about. The daemon starts a save only when none is under way, and
reports its end to the node only if the node began it. A withdrawal that changes nothing writes nothing.

I did not take the smaller cure, to refuse withdrawals during the change: the new epoch would still have waited for the store, which is
[another bug](a-bad-disk-was-not-tried-again.md).

**Tests.** `crates/station/tests/station/changeover.rs`, on real daemons: a stalled write across an epoch that moves the tally's
field, and inputs, orders and withdrawals through six epochs on a slow disk. The simulator and the model check now keep a write in
flight across an epoch too.

**Cost.** None. A station no longer sends filler until its last outcome is saved.

# A theft could be undone, or never take force

**Found by** independent tests of the operator's tools. The take-back was known, and `one-chain-of-epochs.md` lists it as not built.

In each of these, `fleet stolen` exited 0 or could not be used, and the stolen rover went on reading results.

| How it showed | Cause | Fix |
|---|---|---|
| A take-back of an earlier epoch let the rover in again | `history` did not tell a theft from a retirement | It notes that the id's hardware from before that epoch is stolen. Every later epoch shuts such hardware out by itself, and none that has any is recorded |
| During a round by hand, the visited stations refused the announcement | The command refused only if the station of `--via` had had its visit | It refuses whenever the theft would need an earlier operator key than the latest epoch's. `rekey` notes in the history that a round has begun, so erasing its folder does not hide that. If the stations' folders were first moved away, only a warning is left |
| The advice for that brought a planned season forward by 493 runs, unsaid | Changes were listed against the waiting epoch | `provision` lists what it brings forward, and the advice has `--keep-season` |
| A rover that was cut off took the change | Only a relay was asked whether it hears its fleet | A rover is asked too |
| A station that was cut off just after it got a change of over 1,500 bytes began it alone, and the fleet never heard | Only a short announcement waited until it had spread | On a fence every one does |
| Through a relay, the fourth change was refused for lack of a quorum of epoch 0 | A relay told no commit, so the floor never rose | It tells the heading of the last motion that it saw decided, which it could always read |
| `--wait` took a take-back, or a theft that had overtaken its change, for success. At a relay it did not look at the epoch at all | Any later epoch counted | Each record names its parent, and only an epoch that has the change counts |
| A waiting epoch that retired many rovers, or added a field, blocked the theft or doubled its period | The theft was first tried on top of that epoch, and took its fields | The theft goes ahead alone, and says if the other cannot follow it |

A first thought was to refuse a take-back that would let a thief in. Two erased thefts would then block each other's repeat, so the epoch shuts them out instead.
Release 0.10.0 noted no theft. Whatever one of its erased `epoch-N` folders retired, and any relay that it replaced, therefore counts as stolen.
An independent test of this fix found two faults in it. That guess also took in epochs that were not erased, and so brought planned retirements forward. And a theft passed for a repeat of a `replace` of the same id. Both are mended.

`fleet replace` used only to warn when it left no quorum on the air. It now refuses, while a theft still goes ahead.

With no fence, a station that is cut off after it got the change still begins it alone. Gossip that brought the epoch late would have its neighbours change their schedule in mid-run, which posts would hear.

**Tests:** `tests/epochs/stolen.rs` and `field.rs`.

**Cost.** A theft that was a mistake is undone only by `fleet replace`. An epoch by hand that no station has blocks `fleet stolen` until it is erased. A rover that has just restarted serves as `--via` only after a run.

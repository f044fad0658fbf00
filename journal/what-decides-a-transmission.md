# What decides a transmission

**The problem.** A relay's scheduler could not leak what it was never told. But the code that told it things lay in one file with the rovers' entries and blobs. And the rule for when a restarted station keeps off the air was a method of the node, which has the store. That is how [a parked rover's input came to be heard](bugs/a-parked-rover-s-input-was-heard.md).

| Option | Verdict |
|---|---|
| Wrap every value from a rover in a type that cannot be branched on | Relays must branch on rows to carry them |
| A second process for the radio | A relay answers within a slot or two |
| **One part that owns the scheduler, and holds nothing else** | Chosen |

A relay's `conduct` has the scheduler, the roll, the hearsay, the naming and the wish for a retry, all private. It hears only the blocks in which no rover speaks. The rules for keeping off the air are functions in `fence/access`, a layer that cannot import the store or the account. The pinned frames did not change.

Core's `--test layers` holds that these files name no type of a rover's, and that no other part makes a scheduler.

## What types do not show

- Five facts cross into `conduct`: that the spread or the exchange fell short, that a neighbour has entered, the relay's place among the acceptors, whether it proposes, and whether it needs the first half of a retry. Each comes from a part that also holds rovers' rows, and follows only from counts of fixed stations' frames. [The twins](seeded-twins.md) check that.
- A station whose clock is behind its last write is silent, and a parked rover's client can make a write. That takes a clock that goes back across a restart.
- A rover's own turns do follow from what it has to send. The law of the cell hides those.

# Checking the fence and the book

## The problem

The book and the protocol on the fence arrived with checkers that could not fail them. `check` still let a run skip a
committed one, and knew no orders. The search and the model check played the census among rovers alone.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How to see two motions in one run | Wait for a wrong result, or ask every node for its motion's digest after each block | Ask. With no endorsement needed, 43 of 600 seeds held two motions, and the rule on `season_sum` broke in 1. With entries that count for any root it was 12 against 2 for `agreement` |
| How to model the fence | Enumerate faults in the simulator, or give the model check an air with no geometry | The air with no geometry. States merge, so two cuts and a copy are 1.2 million states. Rovers speak with no seat, which allows more than a real fence does |
| How to check a state | Recompute it, or use an algorithm whose result shows the state before and after | The second, in the search. A run that nobody committed can be followed (137 times in 1,215 runs), and a recomputed state is unknown from then on |
| `relays_down` | A rule, or a share | A share. It rests on roll calls, which can be lost |
| Who is owed a run on cells, in `faults/` | The product's own geometry, or a rule of its own | Its own: at most one relay in range is missing. It stays independent, and costs some of what is owed |
| The search's world, beside the player | Merge them, or keep both | Both. The player follows a script in fractions of a run, on processes too. The world acts between any two blocks on what it sees, and tears writes. They now share how an answer is recorded |
| `--load` and `--chaos`, beside `faults/` | Keep one, or both | Both. One needs a single command and no Python. The other has no controller, so it runs over machines that lose power |

## What it found

No history gave a wrong result, two motions, a decision without a quorum, or a shared seat. Every flaw cost progress.

| Found by | Flaw | Fix |
|---|---|---|
| Reading, then a test of every station as dead, deaf or mute | A deaf relay at the centre heard no greeting, named itself the root, and stopped every run | A relay claims the root only once it has been greeted |
| Search, 1 seed of 6,000 | After all relays lost power, a book that few rovers held took three runs to return. A parcel of 208 bytes held one piece | It holds as many as fit. Calm commits rose from 99.32% to 99.86% |
| Search, 1 of 4,000, then a count with no faults | An order of several pieces missed its run 6 to 27% of the time | A blob goes toward the root row by row, not as random sums. None of 1,260 then missed |
| Real processes | A listener that dies after its echo loses the entries that it alone heard | The rover [contends again](a-listener-that-falls-silent.md) |

The search missed the deaf root: it heals every fault before it asks for progress. Progress under one lasting fault needs its own test.

## Guards that are hard to fail

A deputy that endorses twice passed 600 seeds, and a committee of three cannot show it. It takes five members and two motions
that each get a second. A test of the committee alone, in which any frame may arrive at any time, fails on its first seed. A
decision that holds for any motion also passed 600 seeds and every history with one cut, and falls to two cuts.

Letting the name change in the second roll call broke nothing in 600 seeds. That guard has no control.

## Where the tests were wrong

- The fence's fingerprint left out the pieces that a relay held, so the model check merged a relay that had an order with one that
  had not. Only the demand that a delivery be reachable showed it.
- The model check took 15 GB. Collecting a vector in place had kept the capacity of seven whole nodes for each remembered step.
- `faults/` could log a killed process's last acknowledgement after the rollback that lost it, and both judges called that a lost
  input. It now waits for those answers. Its clients also went on adding inputs in the last runs when they had fallen behind.
- An order may end as `unknown` after a disk has refused whole runs of writes, with no wipe. The first rule forbade that.

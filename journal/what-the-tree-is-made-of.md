# What the tree is made of

Release 0.1.3 had 64,168 lines of Rust. The fence and the book were meant to be paid for by what they replaced, and were not: 0.2.0 had 86,195.
We have twice gone through the tree to get the difference back, and both times missed by far. Figures are `wc -l` of all `.rs` files.

| Lines | 0.1.3 | 0.2.0 | 3ced1a4 |
|---|---|---|---|
| `core` | 13,214 | 21,006 | 21,506 |
| `station` | 8,315 | 11,139 | 10,358 |
| `scenario` | 7,223 | 10,172 | 10,018 |
| `testbed` | 4,998 | 6,353 | 7,091 |
| `audit` | 5,896 | 7,611 | 6,987 |
| `sim` | 5,407 | 6,843 | 6,570 |
| `search` | 5,130 | 6,297 | 5,457 |
| The rest | 13,985 | 16,774 | 16,442 |
| All | 64,168 | 86,195 | 84,429 |

Of the last, 18,900 are test files, examples and benchmarks. The fence replaced only the decoys. A fleet with no relays still needs gossip and apertures, so the core has two carriers.

## What went

The first pass looked for repeats by machine: runs of like lines, unused names, unused dependencies. It found 110 lines, and put the hard merges off. The second made those merges.

| Merge or cut | Lines, net |
|---|---|
| [One station and one history](one-simulated-station.md) for the simulator, the search, the model check and their tests; one client for the search's inputs; the model's cases as a table; an example and seven options that nothing used | About -1,100 |
| The note of used slots | -678 |
| The audit, which now calls the stations' own draws and has one rule of collisions | -624 |
| Scenarios and `plan` | -332 |
| The set-up of the stations' tests | -222 |
| The judge and its tests | -143 |
| Storage, gossip's eight cases, and the second elimination over GF(2) | -178 |

Faster runs, the real clock and the shards put about 1,500 back.

We had hoped for 4,000 lines from the search's "own world" alone. It already played on the simulator, so what was doubled was the thin layer round a node, and the writing of the record.
The rest is kinds of fault, and a test for each history that once went wrong.

## The circle

A run's timing asked the book and the fenced carrier for their sizes, and they asked the timing for their room. Now `fleet/lengths`
says how much room each thing gets, and the codecs import their widths from it (e5fdaff). The price is that a frame's widths stand
apart from the code that writes it. The other way was to build `Timing` above the carriers and hand it to `Fleet`, but then no class could validate itself.

The golden frames did not change. They do not cover the fence, so we also hashed the 87,594 frames of twelve runs on one, with orders, crashes and a break,
before and after the move. They were the same.

With the sizes in one place, a bug showed. The class took every station of the fence for a relay, so a motion had no room for parked rovers. With 100 of
130 parked and 32-bit tallies, every run aborted (6cee9ca).

## What stays

**Parities.** We expected the longer runs of rovers alone to have made them needless. They have not. These are seconds until the entries are gathered,
the median and the worst, from `laps --bits 32 --seed 7000` with 800 rovers and no faults, before 0.2.0.

| Mesh | Runs | The vote begins | With parities | Without |
|---|---|---|---|---|
| 40-cliques joined by 4 links, `one-speaker` | 3 | 471 | 225, 228 | 251, 284 |
| 20-cliques that share a station, `one-speaker` | 3 | 471 | 326, 344 | 419, 455, and 0.7% of the rovers left out |
| Canyon, `apertures` | 6 | 36.9 | 8.7, 9.7 | 10.0, 10.5 |

| Kept | Why |
|---|---|
| Two drivers of load and faults | [One must not depend on the product](a-fault-driver-that-keeps-up.md), and the other is documented |
| The model check's own judge | Its state must be small, and hashed, for millions of histories. The judge of `check` keeps the whole record |
| A storm of orders beside `search --orders` | It holds a sender with an old disk to rules from which the search must excuse it, since the search's clients send again |
| Two stores of missed decisions | They share the blob and the packed decision. The rest is who asks and when, which is all that differs between the carriers |
| The exact cut and depth of a mesh | A library's flows cost the whole graph for each of N pairs |
| `scenario::Floor` beside the core's centre lines | The core's must round alike on every machine. Sharing it would change the arithmetic under every generated scenario, to save 30 lines |
| The upgrade from formats 1 to 4, and reading decoys and archives | Released scenarios, rosters and stores have them |
| `decoys` as a key of `summary.json` | Scripts read it. It lists relays and retired ids |
| The second copies in `check` and `audit` | [Architecture](../docs/internals/architecture.md#written-twice-on-purpose) has the reasons |

Wrong guess, twice: that a tree which grew by a third in one release would be full of repeats. The size is features. The one large cut left is
to drop fleets with no fence: `carrier/gossip` and `schedule/apertures` are 5,050 lines, before their tests and their rival.

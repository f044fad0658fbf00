# What the tree is made of

Release 0.1.3 had 64,168 lines of Rust. The fence and the book were meant to be paid for by what they replaced, and were not:
at b2bed38 there were 84,666. We went through the tree to get the difference back, and did not. Figures are `wc -l` of all `.rs` files.

| Lines | 0.1.3 | b2bed38 |
|---|---|---|
| `core` | 13,214 | 20,796 |
| `station` | 8,315 | 11,018 |
| `scenario` | 7,223 | 9,371 |
| `audit` | 5,896 | 7,604 |
| `sim` | 5,407 | 6,741 |
| `search` | 5,130 | 6,265 |
| `testbed` | 4,998 | 6,226 |
| The rest | 13,985 | 16,645 |
| Of all these, test files and benchmarks | 14,132 | 19,232 |

The fence replaced only the decoys. A fleet with no relays still needs gossip and apertures, so the core has two carriers. The fence's
geometry, carrier, planner, laying and rival are 6,300 new lines.

## What we looked for

| Search | Found |
|---|---|
| Runs of six or more like lines | 119 pairs. Nearly all are lists of constants, fields or arguments |
| Unused public functions, constants and fields: mark each `#[deprecated]`, build every target, and see which raise no warning | Two functions that could go |
| Unused dependencies, and examples that no page or benchmark uses | None |
| One rule in different words | Two-way links, links that lose too much, the links of relays, the relays behind a break, a schedule's name, reading GPX, and the test fleets of `sim`. Each is now written once |
| Imports that run upward in the core | One circle of 24 files, through the timing |

The merges removed about 110 lines. The imports of smaller files added 151, and a test of the layers, a fix and comments 91. With the other work
of that hour the tree came to about 86,100 lines.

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
the median and the worst, from `laps --bits 32 --seed 7000` with 800 rovers and no faults.

| Mesh | Runs | The vote begins | With parities | Without |
|---|---|---|---|---|
| 40-cliques joined by 4 links, `one-speaker` | 3 | 471 | 225, 228 | 251, 284 |
| 20-cliques that share a station, `one-speaker` | 3 | 471 | 326, 344 | 419, 455, and 0.7% of the rovers left out |
| Canyon, `apertures` | 6 | 36.9 | 8.7, 9.7 | 10.0, 10.5 |

| Kept | Why |
|---|---|
| Two eliminations over GF(2) | The parities' is 20 lines on single words, solved once for many bit planes. A blob's keeps rows of bytes, and passes them on while half solved |
| Two stores of missed decisions | They share the blob and the packed decision. The rest is who asks and when, which is all that differs between the carriers |
| `scenario::Floor` beside the core's centre lines | The core's must round alike on every machine. Sharing it would change the arithmetic under every generated scenario, to save 30 lines |
| Reading decoys and archives | Released scenarios, rosters and stores have them |
| `decoys` as a key of `summary.json` | Scripts read it. It lists relays and retired ids |
| The second copies in `check` and `audit` | [Architecture](../docs/architecture.md#written-twice-on-purpose) has the reasons |

Wrong guess: that a tree which grew by a third in one release would be full of repeats. The size is features. The one large cut left is
to drop fleets with no fence: `carrier/gossip` and `schedule/apertures` are 5,200 lines, before their tests and their rival.

# A fourth search for lines to cut

The tree had 190,447 lines of Rust and Python, was growing, and was to end with 186,000. We looked for 10,000 that the redesigns of 0.15.0 had replaced, that nothing ran, or that
stood twice. We missed by far, as [three earlier passes](a-third-search-for-lines-to-cut.md) did.

## How we looked

| Method | Found |
|---|---|
| Every public function, constant, field and variant marked `#[deprecated]`, to see who uses it | One with no user, but for a client's builders. Others that only tests use, most of them a library's way in |
| The same after the next seven redesigns had landed | One more with no user |
| The same, for what only `search` and its models use | `chain::in_force` and `is_wanted`, left from epochs that began by the clock |
| Parameters that every caller gives one value, and variants that are only matched | Nothing dead |
| Each command's `--help` against the manual, for a design that lost and kept its switch | None |
| Runs of seven like lines | 95 pairs, 78 of them lists of fields. The longest has 17 lines |
| Every pair of functions, by the share of their runs of six tokens | 361 pairs share half, or 2,470 lines with each pair counted in full. Most are the few lines of set-up of two different histories |
| Reading about 25,000 lines of tests, commands, the fault driver and the epochs' code | About one line in a hundred |

## What went

| Cut | Why it could |
|---|---|
| The chain model's announcements that take turns by the clock, with three cases and one planted bug. c9ba2492 has them | [A commit begins an epoch](a-change-is-a-commit.md), so they checked rules that only the model had |
| A third of the known issues' driver | The cases that used its pauses, full disks and backups have been fixed |
| The cases of `search/tests/voting`, as 16 functions | They are a table now, as the other two models' are, with every bound, goal and control |
| Second copies of set-ups, in the tests of the station, the channel, the launcher and the Python client | |

## What stays

| Kept | Why |
|---|---|
| The ledger's tests of a replacement that is taken back, and the log's rules for it | No command takes an epoch back now, but stores of earlier releases have that in their past |
| The channel's handling of a period that changes, about 140 lines with its tests | A straggler or a waiting epoch of 0.14.0 can still have another period |
| The rest of the chain model, in which epochs begin by the clock | An epoch by hand still does, and the model holds `Epoch::draft` to joint consensus |
| The three models of `search/tests` | One plays real nodes, one the rovers' vote across epochs, and one the relays' vote. They share two functions on bit sets |
| `faults copies`, `nodes` and `day`, 576 lines that no part of CI plays | The manual names them, and `.ci/deep` now plays the first and the last. `copies` [found a bug](bugs/a-copy-that-slept-reported-no-clone.md) |
| Each test file's own imports, and struct literals that take several lines | Folding them would lower the count, and leave as much to understand |

**Wrong guess, for the fourth time:** that redesigns leave their predecessors behind. Each had deleted its own. What is left of old designs is there to open old data.

## What the features weigh

Only features can give thousands of lines. These count the files that serve one alone, with their tests where those have a file of their own.

| Feature | Lines |
|---|---|
| MQTT, in the gateway and the Python client | 5,660 |
| Gossip, for fleets with no fence, before its tests | 3,840 |
| The firmware | 3,120 |
| `apertures` | 2,210 |
| Mending odd spreadsheets | 1,070 |
| The channel's shards | 890 |
| The live page, `audit pooled` and `audit thief` | 510, 510 and 450 |

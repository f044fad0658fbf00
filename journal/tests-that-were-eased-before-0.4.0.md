# The tests that were eased before 0.4.0

The checks of [0.2.0](checking-0.2.0-from-outside.md) and [0.3.0](checking-0.3.0-from-outside.md) kept some tests that had been eased. A model that wrote none of them went through these again.

## As strict again

| Test | What was eased | Now |
|---|---|---|
| A sound fence hides | With 2,000 runs for 800 and the same bound of 52.9%, a true 52% was flagged 13% of the time, not 24% | The bound is 52.5%. By the normal law a true 52% is flagged 26% of the time, and luck fails one score in 1,300, where the first test failed one in 100. Under 52% it still flags less than that one did |
| An epoch across a mesh, on apertures | It plays one draw of keys | It still does, and allows no abort. `a_row_that_hangs_on_two_long_links…` plays its mesh in the simulator on 100 draws of keys and ground, and demands the promised 99%. None of the 300 runs fell short. The first test demanded 100% of random keys, which is not promised, and [2 runs in 1,200](the-shortest-run-on-apertures.md) miss |
| The store's growth | 1,000 runs for 5,000 | Both, under the newer and tighter bound. The long one is run with `--ignored`, as it was before. It passed: from run 2,500 to 5,000 memory grew by 108 KiB of the 260 allowed, and the disk by 2,992 of 3,753 |
| An order called `unknown` | Any failing disk excused it, even a later one | Both judges demand a lost disk before the answer, or a failing one and a restart. `verify` also demands a restart since the order was sent. The new cases for `check` failed on the old rule, and `verify` has two new controls |
| The law of contests | Over 100 rovers it tried a few crowds | Every crowd of up to 800, in two orders, to the same ten-thousandth |

## Not restored

| Test | Why |
|---|---|
| The law of contests, for every crowd of 10,000 | The old law had one closed form for a crowd. The new one is summed over the product's own draws, which takes 4 s at 800 and grows at least with the square. Seven sizes are tried at 10,000 |
| Three runs' notice of an epoch on cells | The old test was wrong. For that fleet `rekey` says that the announcement needs six whole runs, and it [took four or five](../docs/fleet.md#how-long-it-takes) from a rover in trials. A station now keeps a later one to itself, since one that spread part of the way [split the fleet](bugs/a-forced-epoch-split-the-fleet.md). The test gives exactly six |

## What the judges still excuse

These were read, and not changed. [Each was played later](checking-the-checks.md#tests-that-had-been-eased), and hid nothing.

- `merge` allows the clocks 0.1 s, in CI too. The 0.15 s was for one play on machines whose clocks were shown to differ by more.
- A rover on cells is owed a run only if at most one relay in its range is down. The promise goes by its gate, which is wider.
- `verify` does not read `sites`, and the two judges share one reading of an input at risk. Only a third judge, written from the promises alone, would test that reading.

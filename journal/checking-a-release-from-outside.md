# Checking a release from outside

This release changed the schedule, the vote, the store and how inputs are numbered. The check was made by a model that
wrote none of them. The figures of the last pass are in [the manual](../docs/internals/fault-tests.md#results), and are for `3e2eb06`.

## One list of faults

The harness used to draw its own faults by the second. It now plays `faults.csv` by the stations' clock, so one file serves
`simulate`, `cluster` and several machines. The price is that a machine whose stations are all down has no clock, and ends their
faults after 5 s. The judge still imports nothing from the product.

## What the first pass found

| Finding | How | What came of it |
|---|---|---|
| Driving rovers on apertures made 86%, then 63%, of their commits; `one-speaker` made all | The first fleet of 1,000 | Progress is owed over links of 0.8 of the range (`f40fc21`), and both shares are printed |
| That rule owes little on such meshes: 12 to 61% of live rovers at 1,000, 49 to 83% at 800 | Counting components, 6 seeds each | `--reliable-links`, and the all-links share stands beside the other |
| A station woken from SIGSTOP gave a run up to 3 behind as the latest, for 2 to 130 ms | Asking at once after each fault | Mended (`e743ec8`). A suspended machine gets no signal, and is not covered |
| 497 inputs were `unknown` to a client that asked after every run | Retrying clients, and one station losing its disk again and again | `8e04d2d` mended two causes. The same faults then left 391 |
| The promises said that a store put back beside its identity is no lost disk | 23 of 24 rolled back and one wiped: its tally fell from 1,025 to 338 | The sentence was wrong, and was changed |
| `check` called promises 2 and 3 broken, and the second judge did not | 30% struck with lost disks | `check` was wrong: a station that restarts in the run that counts it cannot yet tell a fate (`962048d`) |
| Two tests had been replaced by weaker ones | Reading the diff | Restored (`e743ec8`) |

## What the last pass found

Short links are not enough. The canyon that drives made 79.8% of the commits owed over them. In three of its four short runs,
most of the rovers that aborted had also missed the run before, so they needed its state as well as the table, through a weak cut.
That is a guess from the record, and was not tested. Ten runs of `--reliable-links` had shown 100% over every link; twenty showed 94%.

The search at 800 stations failed 2 seeds of 32, where 0.1.2 failed none of 140. In seed 29 the whole fleet restarts with tallies of about
20 bits, and the calm runs are committed by 26, 170, 310, 542, 692 and then all 800 rovers. The first of those runs follows run 2, which
points to the same cause. It was found too late to mend. Fleets of 66 do not show it, so the large search should have run in the first pass.

Three results were not what they first seemed:

- Both judges called 42 outcomes early on eight machines. The stations' readings of the clock in mid-run, which cannot come before the
  channel's, were as early: 52 to 132 ms, by machine. The clocks were further apart than the 0.1 s assumed, and with `--skew 0.15` the record passes.
- Apertures committed 3 of 32 runs there, on `wifi-54`, which was chosen to save time. One machine commits 3 of 3. Between two, frames
  lagged by 5.6 s in a run of 11. The fleet was played again on the reference radio.
- The taps of `one-speaker` scored 53.6% on 1,000 runs, which decides nothing. With 4,000 more they scored 51.0%.

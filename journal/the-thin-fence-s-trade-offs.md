# The thin fence's trade-offs

The design left five choices open. Where they pull apart, hiding comes first, then few stations, then air time.

| Choice | Outcome |
|---|---|
| Fewer colours | [Measured](raising-the-covers.md#options). Eleven |
| A fence for deaf posts | Measured [on even ground](raising-the-covers.md) and [on rough](margins-against-hollows.md). 3.25 dB |
| k = 1, and a smaller k at a secret moment | Below. k stays 2 |
| Deputies in place of endorsements | Below. Deputies stay |

## A smaller k at a secret moment

At `eef16a77` a run's start is drawn from its key, within a public window, and the audit's failures aim at the window's middle. It was built that far only: no station's clock followed it. Nor was the check of a relay's stored energy built.

    quiet-mesh audit pairs --pairs 3 --train 250 --test 500 --seed 9700 --population stretches --posts slivers --with failing=entries

So 5% of all stations lose power in each of 4,500 runs. The rows with no window were played on release 0.9.0. The last column is the bound 1 − (1 − b)³⁰⁰ / 2, and no classifier's score.

| Fence | Relays, on three grounds | One run: median (worst) | Runs that bare a rover, b | At most, from 300 runs |
|---|---|---|---|---|
| **k = 2** | 245 to 260 | 50.0 (50.0) | None | 50 |
| k = 1 | 251 to 256 | 50.0 (50.0) | None | 50 |
| k = 0 | 246 to 251 | 50.0 (52.1) | 1.4% | 99 |
| k = 0, in a window of 300 s | The same | 50.0 (50.0) | None | 50 |
| `--bears 0.05`, k = 2 | About 200 | 50.0 (50.0) | None | 50 |
| The same, k = 0 | Not counted | 50.3 (50.6) | 0.18% | 71 |
| Plain rule, k = 0 | 198 | 62.4 (63.0) | 51% | 100 |
| The same, in a window of 300 s | 198 | 51.1 (51.9) | 0.04% | 56 |

None in 4,500 runs allows a b of 0.07%, or a score of 59, with 95% confidence. So these runs cannot tell k = 1 from 2.

The secret moment works: it cut b by a thousand times. But k = 0 saves about six relays and [10 ms](raising-the-covers.md#a-smaller-k-at-a-secret-moment), since deaf posts and the bad batch set the count. The deadline would be five minutes later.
And a battery that fails under the load of its covers follows the roll call, which gives the row with no window. A fleet that wants 200 relays does better with `--bears 0.05`.

## Endorsements

At `e5039fcb` no entry names the deputies. Each side of a break names its own after the watch, and a first poll decides whose draft is the motion. It was played in the simulator only, with every sum checked.
These are from the example `phases`, with `--seed 10100 --loss 0.1`:

| | Deputies | Endorsements |
|---|---|---|
| Air, s | 0.96 to 0.99 | 1.09 to 1.12 |
| Runs lost when 5% and the root die in mid-run | 0 of 64 | 0 of 64 |
| When 4 km of floor are flooded in the contests | 7 of 32 | 7 of 32 |
| The same, with all rovers in camps at one end | 15 of 24 | 11 of 24 |

With rovers all along the floor, the side that has a quorum has the centre too. So a second vote helps only a fleet at one end, and there less than we expected. Some of the new deputies lacked the book, and we did not trace the rest.
That is not worth 130 ms in every run. Our first try, `f0828a58`, committed no run: a relay's pledge reached over the locks, so the first poll needs a muster of its own.

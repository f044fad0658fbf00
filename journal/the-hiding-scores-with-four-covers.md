# The hiding scores with four covers

The default fence [now allows for three failures](bug-lost-power-added-up.md), and [follows its ground](bug-posts-in-hollows-heard-rovers.md). So `SEED=20100 benches/hiding` was played once on `1981a7ff`. Nothing had been tuned to those seeds.

| Row | Pairs | Posts at random: median (worst) | The best placement | Runs that bare a rover, at most | [On 0.10.0](the-hiding-scores-of-0.10.0.md) |
|---|---|---|---|---|---|
| `default` | 20 | 50.0 (50.0) | 50.0 (50.0) | None | None |
| `power` | 72 | | 50.0 (50.0) | None | None |
| `strays` | 72 | | 50.0 (50.0) | 0.004% | 0.047% |
| `places` | 5 | 50.0 (50.0) | 50.0 (50.4) | None | 59.7% |
| `thin-places`, its control | 2 | | 76.2 (97.1) | 57.6% | |
| `rough` | 2 | | 50.0 (50.0) | None | |
| `roughest` | 1 | | 50.0 | None | |
| `deaf-95` | 5 | 50.0 (50.0) | 50.0 (50.0) | None | None |
| `deaf-80` | 3 | 50.0 (50.0) | 50.1 (50.6) | 0.97% | 5.5% |
| `deaf-70` | 3 | 50.3 (51.4) | 100 | All | All |
| `energy` | 3 | 50.0 (50.0) | 50.2 (50.5) | | |
| `capture` | 1 | 99.6 | | | |
| `plain-power` | 5 | | 50.6 (51.2) | 0.26% | 0.14% |
| `frames`, for 200 rovers | 1 | | 50.1, and at most 52.0 | | |

The rows `places` and `rough` are harder than they were: rovers stray, and relays lose power at the worst moment. `rough` now has the best posts on 6 km with shadowing of 0.3, where it had random ones on 30 km with 0.5.

**Not played again,** for want of processor time: `plain`, `plain-places`, `plain-deaf`, `smooth`, `frames-holes`, `pooled`, `thief`, and the two rows of rovers alone.

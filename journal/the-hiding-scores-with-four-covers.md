# The hiding scores with four covers

The default fence [now allows for three failures](bugs/lost-power-added-up.md), and [follows its ground](bugs/posts-in-hollows-heard-rovers.md). So `SEED=20100 benches/hiding` was played once on `1981a7ff`. Nothing had been tuned to those seeds.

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

## Again on 0.13.0

The frames have changed since, so every row was played once on `26de9002`, with `SEED=30100`. Nothing had been tuned to those seeds.

| Row | Posts at random | The best placement | Runs that bare a rover, at most |
|---|---|---|---|
| `default`, `places`, `smooth`, `deaf-95` | 50.0 (50.0) | 50.0 (50.0) | None |
| `power`, `rough`, `roughest` | | 50.0 (50.0) | None |
| `strays` | | 50.0 (50.0) | 0.003% |
| `thin-places` | | 53.8 (54.8) | 9.3% |
| `deaf-80` | 50.0 (50.0) | 50.1 (50.2) | 0.4% |
| `deaf-70` | 84.5 (90.8) | 100 | All |
| `energy` | 50.0 (50.0) | 50.4 (50.7) | |
| `capture` | 100 | | |
| `plain` | 50.2 (50.7) | 52.7 (52.8) | None |
| `plain-power` | | 50.3 (52.5) | 0.02% |
| `plain-places` | 50.0 (56.0) | | 3.3% |
| `plain-deaf` | | 100 | All |
| `alone` | 100 | 100 | |
| `alone-spread` | 87.9 (91.7) | | |
| `frames`; `frames-holes` | | 50.0; 50.9 | |

[The audit's page](../docs/audit.md#pooled-runs) has `pooled` and `thief`.

Three rows moved far, so they were played with the old seed and others too. Two depend on the seed. Only the plain rule, which now has a spare caller, has changed: it bares one run of 20,000.

| `SEED` | `deaf-70`, at random | `thin-places` | `plain-power` |
|---|---|---|---|
| 20100 | 51.1 (52.5) | 76.5 (97.5) | 50.6 (52.1), and no run bares a rover |
| 40100 | 51.5 (80.6) | 70.9 (90.9) | 51.3 (51.5), likewise |
| 50100 | 83.1 (83.3) | 92.5 (93.2) | 52.0 (52.2), likewise |

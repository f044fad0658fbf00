# The hiding scores of 0.16.0

The audit's page still had scores from 0.13.0 and 0.15.0. Each was played again on c790edf3, or taken off the page. The machine was shared, so most rows have fewer pairs than `benches/hiding` asks for.

| Rows | Pairs | Seed |
|---|---|---|
| `default`, `power`, `strays`, `deaf-95`, `places` | 5, 10, 10, 3, 2 | [83500, at 5fb5b15b](where-the-air-goes.md#the-hiding) |
| `control`, `plain-power`, `rough`, `roughest`, `deaf-70`, `lone-deaf` | 1 each | `SEED=84500` |
| `loans`; `places` again; `thief` | 3; 2; 200 thefts | The same |
| `deaf-80` | 3 | `--seed 84100` |
| `deaf-power` and `deaf-crashes`, with 250 runs and not 500; `deaf-margin` | 1 each | `--seed 84200` |

No score moved by more than luck. These left the page unplayed: pooled runs (13% for a chance of 12%, on 0.13.0), a flat fence on rough ground, receivers of energy and of the stronger signal, rovers alone over the whole floor, and the 36 scores of [other classifiers on real frames](the-hiding-attacked-on-0.15.0.md).

## Narrow controls

Two controls had been widened to every open cell, since [in the blobs alone neither was caught](tests-that-changed-in-0.15.0.md). The cause was the meshes, not the few rounds. One rover has the blobs in any crowd, so a flaw there shows only where one mesh has no rover, and both meshes had worked the whole floor. `fixed-blobs`, `no-blob-noise` and `no-hail-noise` are now played on meshes that each work their own stretch.

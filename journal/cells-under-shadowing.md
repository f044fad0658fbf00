# Cells under shadowing

The gate takes a transmission to reach a disc. Terrain gives each path its own range. A guard stops within one step, 7%, of
its listener, so a little shadowing carries its cover over.

## Options

None is built. The figures are expectations for one cell of `Fence::straight` with all relays up, worked out on a grid
of 4 m. Each path's range is log-normal and independent, as in the stand-in. *Telling ground* hears just one of a rover
and its listener, and is the median for a rover.

| Shadowing | Covers | Listeners not jammed | Telling ground | With rovers two steps louder |
|---|---|---|---|---|
| 5% | As today | 5% | 2 m² | Under 1 m² |
| 5% | Backed off by 2.33 deviations | 99% | 612 m² | 96 m² |
| 5% | Set from paths that the relays measure once | 100% | 3 m² | Under 1 m² |
| 15% | As today | 1.5% | 20 m² | 13 m² |
| 15% | Backed off | 99% | 6,900 m² | 5,400 m² |
| 15% | Measured | 100% | 51 m² | 44 m² |

Measuring wins, and at 15% it leaves three things undone.

- A rover cannot measure its paths to posts. So some ground always tells, and a rival who can try places finds it. Hiding
  would no longer be exact.
- A rover's frame reaches its listener on 80% of paths, or 95% when it is two steps louder.
- A link of 235 m exists on 66% of paths. With 5% of relays down, a straight 30 km kept 97% of them in one piece in 82 draws of 100. At
  5% shadowing it did in 98. The fence would have to be denser.

The measured paths would also have to be provisioned, and taken again when the ground or its plants change.

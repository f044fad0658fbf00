# Measuring and sizing a mesh

## Depth and cut at 10,000 stations

Every command that plays a scenario first compares the mesh with its class, so this must be quick, and exact
with one-way links too. By the book it is 10,000 searches for the depth and 10,000 whole-graph flows for the
cut. Stoer-Wagner does not take directed graphs.

- **Depth.** One search each way from a station bounds every other station's eccentricity. Alternating
  between the rim and the middle settles a canyon in a few searches. A ring defeats it: all stations are alike.
- **Cut.** Any cut parts some station from the next on a round tour. On a depth-first tour those are mostly
  neighbours, and a flow that stops at the best cut so far never leaves the neighbourhood.

| 10,000 stations, one run each on a busy machine | Used edges in a hash set | Lists for each station, and looking one edge ahead |
|---|---|---|
| Canyon | 0.18 s | 0.13 s |
| Ladder | 0.06 s | 0.04 s |
| Basin | 0.72 s | 0.44 s |
| Cliques of 40 | 1.07 s | 0.30 s |
| Ring | 3.6 s | 2.9 s |
| Degree 879 | 34.8 s | 3.8 s |

I had estimated the dense case at a few seconds, but the flows hashed every edge that they scanned. Both
measures match exhaustive search on 3,000 small graphs, and networkx on 150 meshes of up to 120 stations.

## The narrowest cut is seldom the weak spot

On a generated canyon the narrowest cut was the five links of the last rover, which matter to nobody else. So
`plan` also draws who is down 2,000 times and counts where the mesh parts. That is far cheaper than playing
runs, and it found what six played runs (on `aloha`) hid: all six committed on the 800-station ladder, yet with 5% down at
once the ladder stays whole in 36% of draws and holds a quorum in only 82%. A class bounds links, not rovers,
and no protocol mends a lost rung.

My first list of weak spots named places on the ladder, where every rung is the same. They were the largest of
400 Poisson counts. A spot must now stand five deviations over the mean. On the default canyon the two
that remain are within 60 m of two of its three true chokepoints.

## The class to publish

The tightest class makes the shortest run, but a class is public: "135 hops, degree 5 to 30" is the depth that
the fleet set out to hide. The covering class adds 15% and rounds up to 10, 16, 25, 40, 60 and their decades,
so that canyons of a similar size share one.

## Placing decoys

Each decoy lengthens every run, so the count matters. The area is a grid of cells a sixteenth of a range wide,
and a cell counts as covered only if all of it is. That makes coverage certain, and gives up 6% of the radius.
Two layouts, each tried along both axes, with spare decoys pruned:

| Area, range 250 m | Greedy sweep | Honeycomb, then sweep | No layout beats |
|---|---|---|---|
| Strip, 30 km by 100 m | 67 | 75 | 61 |
| Square, 5 km | 300 | 195 | 154 |
| 31.5 km by 900 m, around a canyon's rovers | 271 | 230 | |
| 30 by 28 km, around the same | 9,737 | 6,000 | |

I guessed that greedy would lose some 30% on open ground. It loses 54 to 62%, because each disc it takes leaves
cusps for the next. Neither wins everywhere, so `plan` runs all four and keeps the least. Nudging decoys after
the fact might save a further tenth beside a mesh; that is not built.

## Drawing a canyon

At true scale on a page, 30 km by 100 m is a line three pixels thick. Stretching it would turn ranges into
slivers and hide which posts overlap. The map keeps one scale, turns the mesh to lie flat, and folds it into
strips like lines of text.

# Laying a fence

**Problem.** The decoys' fence was laid along each centre line. A straight line in ten pieces got 178 decoys where the
whole got 53, since each joint was fenced as two ends, and in tight bends posts at random scored 100%. The relays are
also a fleet's largest cost, and the fence's most crowded spot sets the length of every run.

**Choice.** The floor becomes one polygon, and the rows follow its contours: listeners on the rim, more of them on insets,
and guards on a contour outside. Pieces, forks, loops and camps then need no code of their own. `geo` does the unions
and offsets. The gate's own rule then checks the result, and single relays are added where it fails.

All figures are for 30 km and a range of 250 m, from 2,000 to 10,000 draws with 5% of relays down.

## Proving that the floor is served

The gate already allows for a fix's error, as a radius. Adding a square's half diagonal to that radius asks whether
every fix in the square may speak. So the check splits squares until each passes, or is 25 cm wide. It shares no
approximation with the layout, and a test holds it to sampling with each relay removed in turn.

## Where a row's relays stand

| Rows | Straight: served, period, sweep | Winding: served, breaks | Commit |
|---|---|---|---|
| Evenly spaced, from the best of 8 starts by distance to other rows | 99.7%, 9, 92 | 99.6 to 99.7%, 0.5% | 6b56d69 |
| The best of 12 starts by the chance of a break, with patches | 99.7%, 9, 82 | 99.6%, 0.5 to 0.7% | d0ffa99 |
| **Each half of a ring by dynamic programming** | 99.7%, 8, 75 | 99.5 to 99.6%, 0.5 to 0.7% | 3cd2622 |

Even spacing gives each ring a slightly different stride, so on a straight floor the rows drifted through each other.
The third design keeps the full stride, and takes a shorter step only to move the stops after it into the other rows'
gaps. It wins on a straight floor, and is the least code. In bends it gains nothing: pricing a relay low enough to follow
them took 529 relays for 99.6%.

**Wrong guess.** Some winding grounds broke in 1.3 to 2.4% of draws, and I blamed rows that stood in step. Choosing
among starts by their chance of a break did not cure it. Over all links in range the chance was 0.5% all along: the
order of turns let some links collide, and I was counting only the clear ones. The cure was in the turns.

A single row wants the opposite of staggering. With guards in its gaps a straight `floor` served 93.5%, and with guards
abreast 97.4%, though it then breaks twice as often (12% for 6%).

## Reinforcing

Rows alone served all of a floor of hairpins, but only 94.6% with 5% down, since limbs that nearly touch leave no room
for guards. Adding a relay wherever more than 3,750 m² hung on one other brought that to 99.4%, for about 55 more relays.

Doing so on every fence was a mistake (d0ffa99). Three more listeners on a straight floor took it from 4 colours
to 5, which is a quarter more cell slots along all 30 km, for no floor that could be measured. On masts it took the period from 10 slots to 16. Now a
fence is reinforced only while it serves under 99.3% as a whole.

## Masts

I expected twice the range to halve the guards. It did not: no layout near 300 relays served much over 95%, at twice, three or
four times the range. A guard stops short of the nearest open listener, so it serves one cell of each colour however far
it reaches. Once cells of one colour stood twice as far apart, at the price of one or two more colours:

| Relays' range 500 m | Relays | Served | Breaks |
|---|---|---|---|
| Listeners down the middle every 205 m, guards every 470 m (`floor`) | 279 | 98.6% | 0.1% |
| Listeners on the rim every 338 m, the same guards (`sides`) | 310 | 99.4% | 0.2% |
| Down the middle every 150 m | 333 | 99.3% | 0.0% |
| As the first, with guards every 575 m | 256 | 96.5% | 16% |

A rover's own range still limits how far apart listeners can be. At 750 m the first row serves 99.6% with 7 colours, but
its period goes from 10 slots to 15.

## Changing a fence that stands

Laying afresh moves every relay when a ground grows by one bend, and would replace surveyed places by planned ones,
which leaks. So `plan` leaves what stands by the floor, and fills in only the stops with no relay near. Growing 3 km to
5 km that way takes at most 6 more relays than a fresh fence. For the same reason `--built` never edits a place: it
writes the survey as it is, and only advises.

## Not done

- `floor` on a floor of 150 m breaks in about 7% of draws and needs as many relays as `sides`.
- A floor of 300 m gets four rows of listeners, where three (689 relays) served 99.4%.
- The walk is a tour of a spanning tree, improved by reversals. It knows no cliffs or rivers.

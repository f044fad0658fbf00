# Opening cells closer

A round of the cells takes one slot for each colour. In the model a guard served one listener, and covered at up to full
power. So open listeners stood over 692 m apart, which took 6 colours on a straight floor and 8 on a winding one.

Now a guard stops short of the nearest open listener, whichever that is. Cells may then open at any distance, and the gate
works out what is left of each. An echo reaches half way to the next open listener, and bounds the cell.

## How many colours

Each entry is the floor served with 5% of relays down, and then the cells that a rover can use for each slot of a round.
The second is the rate at which a camp is collected. A star marks a floor that is not all served even with none down.

| Colours | Straight | Winding | Junctions | Hairpins | Floor of 300 m |
|---|---|---|---|---|---|
| 3 | 93.7%, 0.77 | 85.8%*, 0.53 | 89.9%*, 0.69 | 55.9%*, 0.27 | 14.1%*, 0.06 |
| 4 | **99.8%, 0.92** | **99.6%, 0.91** | **99.7%, 0.89** | 95.4%*, 0.55 | 81.4%*, 0.37 |
| 5 | 99.8%, 0.80 | 99.7%, 0.78 | 99.8%, 0.77 | 98.9%, 0.61 | 98.6%, 0.53 |
| 6 | | 99.7%, 0.65 | 99.8%, 0.65 | **99.4%, 0.62** | 99.5%, 0.61 |
| 7 | | | | | **99.96%, 0.74** |

Bold is what the rule picks: the fewest colours that keep open listeners 1.2 ranges apart, and 1.65 on average. The model's
camp had 0.58 cells a slot. Its straight floor was 99.7% served.

We expected three colours to do on a straight floor. They serve all of it, but a rover beside a dead listener is then
outside its neighbours' cells. Fewer colours help a camp only while the cells stay large.

## Choosing them

| Way | Straight | Winding | Junctions | Hairpins | Floor of 300 m |
|---|---|---|---|---|---|
| The first colour free within 1.6 ranges (aa3dc67) | 4 | 4 | 6 | 9 | 8 |
| The turns' beam search, pushing like colours apart (9140b37, chosen) | 4 | 4 | 4 | 6 | 7 |

The most crowded spot sets the number for all. A few listeners added to a straight fence took it from 4 to 5. To let
listeners stand 0.9 ranges apart did not undo that, since the planner then added more.

## Masts

With a relay range of 500 m, 298 relays first served only 87% of the floor with 5% down. We blamed the call's length and
the guards' distance, and neither changed it. A guard 200 m out was stopping short of a nearer open listener, and so did
not reach the next. The average distance now scales with the relays' range. That takes 5 colours instead of 3, and serves 98.9%.

Masts do not save air. A relay has twice the reach, but on hairpins it has 14 links, and the fence needs 12 colours.

# Long links and bends, for rovers alone

With cuts every 30 m, apertures made 64% of their commits round one sharp bend, 28% through meanders, and 83% where every
rover drove. The aim was 99% over links up to 0.9 of the range. It landed in `ff425c0`, and it costs hiding that we did not
win back.

## How it was measured

**Hiding** is `audit pairs --pairs 8` at `c1da72e`: 800 rovers, posts at random, an ideal radio, and the rival of 0.1.3. It is
the mean, with the worst pair in brackets. Every row has the same pairs, and under a point is noise.

A run of 800 takes 8 s of a core, too slow to search with. So a throwaway rig took exact rates from `ApertureRules`, in 222 or 371
winding canyons whose rovers had all driven 300 m, with 5% down. **Unserved** is the share of them with a place that a link of
0.9 spans and no aperture does. Variants without a commit were built only in that rig.

## Serving the links

| Cuts every | Throw | Other | Unserved | Hiding |
|---|---|---|---|---|
| 30 m, as in 0.1.3 | 1 | | 41% | 62.2 (70.5) |
| 30 m | 1.1 | | 1.8% | 80.2 (87.2) |
| 20 m | 1.05 | | 3.2% | 70.4 (78.3) |
| 20 m | 1.05 | Apertures 80 m wide | | 72.8 (82.8) |
| 15 m | 1.03 | | 3.8% | 68.9 (79.1) |
| 15 m | 1.03 | Ends square to the line | 1.6% | 70.8 (86.3) |
| 15 m | 1 | Ends square to the line | | 70.0 (85.0) |
| 12 m | 1 | | 9.5% | 69.4 (81.2) |
| 12 m | 1.02 | | 2.7 to 3.8% | 69.5 (81.7) |
| 12 m | 1.045 | | 1.3% | |

The throw is how far a speaker may stand from an aperture's farthest corner, in ranges. Close cuts alone are not enough: a speaker on
one rim reaches the other only 0.917 ranges along, which leaves 4 m for a cut. We had ruled a longer throw out, since 6% had cost 7 points
among cuts 30 m apart. Among close cuts 2 or 3% costs under a point, because two posts already have cuts between them in most runs.

## Winning the hiding back

| Attempt | Hiding, before and after | Price |
|---|---|---|
| Weights of deviation 3.5, 768 packings, and three times the air | 70.8, 69.0 | Over three times the CPU to audit |
| One weight for all cuts within 50 m, in place of most of each one's own | 69.4, 68.7 | None |
| That at deviation 2, tickets of 1 to 64 shared by neighbours, and three times the air | 70.8, 68.7 | The weakest place is half as fast |
| Tickets of 0 to 64 that last all run | 69.5, 66.4 | The weakest place is 2 to 15 times slower, and a crash shows as a step again |
| A field that tilts nearby ends together | 69.5, 69.0 | Unserved rises from 3.8 to 5.9% |
| **Cuts that follow a bound on links** | 62.2 at 30 m, 59.2 at 60 m | The fleet must keep its links short |

I expected shared weights to do it: two posts count the frames of the cuts between them, and one mask on all of those should hide how
many there are. But every cut needs a floor under its rate, or its links starve, and no mask goes below a floor. Close cuts make that floor
smooth, and a post's few metres of scallop can be read from it. Tripling the air buys two points at most, so the masks stayed as they were.

What is left is to cut no closer than the fleet needs. `longest_link` sets the spacing, and a site stored by an earlier release
keeps 0.8. It is in the site and not the class, since only the schedule needs it.

## Bends

In a tight bend an aperture's two ends cross, and rovers at the tip are inside none. Easing bends under 1.5 ranges puts those rovers off
the line, where they already had anchors. In 48 runs of each with 5% failing:

| Commits | Sharp bend | Meanders of radius 105 m |
|---|---|---|
| 0.1.3, with no faults | 64% | 28%, behind decoys |
| Smoothing alone | 99.96% | 100% |
| Close cuts alone | 98.8% | 99.2% |
| Both | 100% | 100% |

Only bends that are too tight move, since a line that leaves its floor hides less. Smoothing stops after a fixed number of rounds, or it would pull a
hairpin all the way down its legs. Hairpins then still make only 74%, so there the default is `one-speaker`.

## Covers that the radio cannot send

A station just outside an aperture needs a cover of nearly no range, and rounding it up would jam the listeners. It now sends none. With a lowest
power that reaches 0.3 ranges, that takes hiding from 62.2 to 64.5, and a fifth off the covers.

## A wrong fix

A rover whose fix is 300 m off covers the wrong ground, and got six others excluded. Its plan may not depend on what it hears, so it cannot fall
silent. But the law of levels fixes how often a listener hears a frame, whatever the crowd, and a rover that is elsewhere hears far fewer. It raises
an alarm under one slot in 14. One in 24 missed a fix 600 m off, which often lies in the next open aperture.

## Air time

Nothing here shortens a run. A gap of 1.6 ranges between open apertures passes 15% more, and costs 4 points. Longer apertures and fewer
packings pass half as much again through the weakest place, but were not audited. The second vote adds a fifth, and links of 0.9 need more time than links of 0.8:

| Driving canyons of 800, 32-bit tallies, 72 runs | Air | Commits |
|---|---|---|
| Throw 1.03, and 1,024 slots for each frame through the narrowest place | 35 s | 96.3% |
| Throw 1.05, and 2,560 (`41541bc`) | 62 s | 98.4% |

## The inside of a bend

The runs that were still short hung on a link that worked one way only. In the tightest bend of a winding canyon, a fifth of the links of 0.9 had no aperture: a speaker on the
inner rim does not reach the outer corner. Adding the outer rim's extra length to the throw (`ccff287`) served over 99% of them. Short runs fell from four to one in the
same 72, and 36 on new seeds all committed. I landed it before its audit had finished, and that was wrong: on 6 pairs, hiding went from 60.7 under the old tuning to 84.6.
A speaker 35 m short of a corner shows its own edge. It left again, and for long links an aperture's ends are square to the line instead, which costs two points.

Moving the vote from 57% of the run to 72% mended the runs whose last entries were late. Moving the rank slot changed nothing.

As it stands (`3443440`), 36 runs on new seeds made every owed commit, and 98.2% over links of any length. One of the 72 older runs still aborts with square ends. Hiding is 80% (92%).

That is nine points worse than the rows above led me to expect. The throw of 1.05, square ends, dropped covers and a run twice as long were never audited together before,
and I have not found which interaction it is. So the longer throw in bends was blamed for more than its share: it was not audited against this. A throw of 1.02 with facing
ends scored 69.5, and with 1.03 it made 96% in 35 s. The last points of commits are the dearest.

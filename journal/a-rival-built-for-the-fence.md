# A rival built for the fence

The audit of 0.1.3 passed its side fence at 53.8%. Its "best places" were the best of nine fixed families, and it took
failures for noise. A throwaway model of the fence had already shown that such an audit can pass a fence that a better rival breaks. So the rival
was rewritten first, by a model that had not written the defence, and tried on the old fence before that was removed.

Figures are accuracies in percent on the median pair, with the worst in brackets: 800 rovers on 30 km, 5% of all stations
failing, 500 runs of each mesh to train on and 500 scored, `--seed 9001`.

## 0.1.3's fence, scored again

`quiet-mesh audit pairs --fence sides`, 20 pairs, with the rival of 5ede285 just before its likelihood test also read rates.
Radios are ideal, as in 0.1.3's own figures.

| Posts | 0.1.3's rival | This rival |
|---|---|---|
| `random` | 50.3 (51.4) | 50.5 (55.2) |
| `rims` | 50.8 (52.7) | 50.5 (62.1) |
| `far` | 51.0 (53.3) | 52.0 (60.3) |
| `beyond` | 53.3 (55.3) | 52.0 (78.3) |
| `thin`: the fewest decoys in range, and rovers of one mesh only | | **85.1 (99.2)** |
| `searched` | 53.8 (56.0) | **86.8 (98.6)** |

Two things changed. The places did most. The worst pairs of the old families rose too, most likely because a third of the
failures now last for good, so that a gap in the fence is there in every run. I did not take the two apart. I had expected
the likelihood test to win here, but the linear models did.

## Finding places in cells

Holes are a few metres across. Posts at random on a `sides` floor hear no cell at all, and score 50.0 against every planted
flaw. An audit of cells with blind posts passes anything.

| Option | Result |
|---|---|
| Count the relays in range (`thin`) | Enough for decoys, and for shadowing (91). In cells a relay in range need not cover, so it missed every flaw in the gate |
| Take corners from the gate's own geometry | Not built. A mistake in that geometry would hide itself |
| Walk each cover's edge in steps under a metre, rehearse 32 runs of both meshes, and keep the points that some speakers reach and others do not | Kept. One rule finds places for every flaw, and for shadowing |

The rehearsal had a blind spot. In a sound model no bare point disagrees, so it chose only points under one guard. Those
would show a sudden silence, but not a flaw that real stations have and the model lacks. Posts that were scouted on sound
meshes caught a rover that was a step too quiet at 59.5. Corners that a rover only just reaches now count too, and catch it at 99.5.

A post's shadowing used to be drawn by its number, so a search lost its finds when it renumbered them. It now goes with the place.

## Knowing the failures

Relays' turns tell anyone which are down. Both meshes therefore get the same failures of the fence, or a scripted crash of a
relay would count as a leak of the rovers. Each reading is taken less a line through the failures in range. If a failure
bares one mesh's rovers, that turns the other's silence into evidence too.

The likelihood test keeps a table for each event and each failed relay, and believes in a difference only as far as the
counts force it. It is the best classifier when relays fall silent unannounced, where a post has about four such runs to learn from.

## Playing cells quickly

A run of the protocol takes 0.9 s for 800 rovers, and a tournament needs 40,000. The audit's model takes about 7 ms. It
calls the stations' timetable, covers, law and gate, and supplies only the cues and the coins.

In a sound cell no count depends on the rovers, so a test against the simulator would pass with no rovers at all. The first
try added 2% of shadowing. That jams listeners, which the model leaves out, and gave 36 missed frames against 97. The test now
makes rovers a step too quiet in both. Corners then missed 210 frames in the first entries and 154 in the votes, and the
model gave 205 and 165.

Drawing the gaps between a crowd's speakers, and not a coin for each, was meant to speed up 10,000 rovers. It measured 110 s
of CPU against 107 on a busy machine, across other changes to the timetable, so it has no gain to show.

## What still wins

[The audit's page](../docs/audit.md#what-still-wins) has the figures.

- **Relays that fall silent in the very slot** stay under 55% in one run on `sides`, where a model of an earlier design had 57 to 63. Rovers
  here stop contending at their first echo, and the votes have a roll call of their own, which leaves a fall little to bare. It still adds up.
- **Shadowing of 15%** gives 100. The stand-in draws it apart for every point, so among 30,000 points the rival finds any pattern that it wants.
  Real shadowing is smoother, and a rival would have to survey it.
- **Any foreign frame in a hole** is heard only when the cell is idle. The law of levels fixes the chance that exactly one speaks, and not the
  chance that none does. This came from reading the design, and is not played.

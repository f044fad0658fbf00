# The ends of a fence, and its last few relays

**Problem.** The placer searched again only for a fence of 201 to 205 relays, a range that was fitted to one fleet's limit. Without that it laid 192 to 201 on 30 km. The limit is 198, and the goal 180.
Meanwhile a trace of packed camps found that over half of their lost rovers stood at the very end of the floor, which only one listener heard.

**Choice.** A sparse row has a listener at each dead end. The ends are tried as a crew might lay them. Every floor of over a square kilometre gets the best of four searches.

Counts are for winding floors of 30 km, 32 grounds unless another number is given. CPU is the dev build's, on a busy machine.
*Exposure* is the times in 300 runs that lost power would leave a post that hears 80% as far alone with rovers. It is the mean over four layings of each fence, with every relay up to 5 m out. `provision` refuses about 1.2.

## Each change by itself

| Change | Relays: mean, most | Exposure | Layings of 128 over a limit | CPU, s |
|---|---|---|---|---|
| One search, on two sets of grounds | 196.8, 201; 196.2, 200 | 0.19; 0.22 | 0; 1 | 1.5 to 1.8 |
| The best of four searches | 194.6, 197 | 0.22 | 1 | 5.6 |
| 18 colours for 16, with 8% more air | 193.1, 198 | 0.21 | 0 | 1.4 |
| A listener at each dead end, on the second set | 195.2, 200 | 0.54 | 4 | 1.4 |
| That, with the ends tried as laid | 196.1, 200 | **0.10** | 0 | 1.9 |
| That, with the best of two, three and four, on 48 grounds | 194.9, 199; 194.4, 198; **194.1, 197** | | | 5.9 for four |

With all three, packed camps (`--camps 40 --one-end`, 120 runs on 20 new grounds) went from 98.68% to 99.13%. Spread out, it was 99.68% before and 99.65% after.
The four searches run side by side, so they cost time only on a machine with few cores.

## What lost

| Attempt | Relays: mean, most | Exposure | Why not |
|---|---|---|---|
| Take out each guard that the rule finds no deaf post to need | 195.6, 199 | | Too little |
| Also move its neighbours until no cell is thin | 194.4, 198 | 0.39 | It hides less. Each move stops at the first place that will do, which a crew's 5 m then undo |
| The same, judged on eight layings | 194.2, 197 | 0.36 | More cells are left with just enough covers |
| Move them until the sum of all cells' risks is no higher ("Prune a fence's guards by the rule, and search only once") | 195.3, 199 | 0.23 | It saved 1.6 relays, but only 0.5 once the ends had their listeners. That was not worth 150 lines |
| Weigh the floor at dead ends four times as much, and pin nothing | 194.9, 202 | 0.63 | The last two listeners drew together, and left a thin cell behind them |
| Space the listeners anew when a verdict finds loss to spare | 194.6, 203 | | No gain |
| 20 colours, with the new ends | 193.9, 199 | 0.11 | No fewer than 18 |

**Wrong guess:** that guards which the search adds last are scattered along the fence. Nearly all stand beyond its two ends, where every cover comes from one side.

## What stands between 194 and 180

166 of the relays are listeners, and [the floor](the-thinner-fence.md#the-floor) for a straight canyon is 161: each place must be served twice, and a listener invites to 188 m. The other 28 are guards against deaf posts.
In the traces above, taking out any guard of a bend left 5 to 13 cells thin. So 180 needs half of the guards to go, and with them the margin against posts that hear a fifth less far.

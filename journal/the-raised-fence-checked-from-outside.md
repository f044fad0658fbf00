# The raised fence, checked from outside

A model that wrote none of the raised covers, the waves or the channel played them on real processes, on new seeds and grounds.
It found **no wrong answer and no leak.** It found a theft that was refused and a run that was lost, which are fixed, and a stall of shards.
The builds were those of about half an hour, from just before `64c13eac` on. Only the 800 rovers, the real clock, two twins and two fleets had the fixes.

## Answers

Clients sent inputs, three rovers far more than the rest. A checker that shares no code with the product, adapted from an earlier check, compared every report, tally and fate with what was sent.

| Fleets | Faults | Runs, and those with a result | Inputs |
|---|---|---|---|
| Four of 30 to 80 rovers, with 27 changes by `fleet`, none of which restarted the channel | In three: kills at any block and at the centre, pauses, cuts, lost power, full disks, wipes | 216, 190 | 15,594 |
| Two of 30 on three shards, with 9 changes | Drawn from the same, and a shard killed | 73, 73 | 6,251 |
| One of 39, three of them parked | Drawn from the same, four a run | 111, 79 | 4,661 |
| One of 800 with 252 relays, by `cluster` | 5% of the rovers and 6 more relays in each run. One run had two thirds cut off | 6, 5 | 18,692 |

Each run had one result, each sum was exact, and no input was dropped unreported or doubled. The fleet with changes and no faults lost none of its 36 runs.
Another fleet of 150, under floods, rockfalls and deaths at the centre, was judged by `check` alone for its sums. It passed, and lost only the 4 runs of 24 in which it was cut in half.

## Hiding

Two fleets shared their fence, keys, salts and faults of relays. Up to four relays died in a run, at any block, until nearly half were gone.
One fleet's rovers stood still. The other's drove, crowded into one cell, strayed, left, were killed, wiped or cut off, and had tallies, orders, batteries and an announcement.
Posts stood 1 to 50 m from each listener, and at random. We compared the slot, post and length of every frame.

| Twins | Posts | Runs | Runs that differed |
|---|---|---|---|
| Six pairs of 40 to 150 rovers, with 81 million frames. One had posts 3.2 dB deafer and no deaths, and one 15% shadowing | 600 to 1,500 | 61 | 0 |
| 800 rovers as processes, beside a calm mesh in the simulator. No orders, batteries or announcement | 3,000 | 6 | 0 |
| 30 rovers on the real clock, beside the simulator | 150 | 5 | 0 |
| Control: posts 9 dB deafer | 1,500 | 2 | 2, and only in the cells' phases |

With `--late-frames drop`, on an overloaded machine, 4 runs of 5 differed from the simulator. Each began to differ in its first 531 slots, which we take for relays' own lost frames, before the contests.
That leaves open whether a relay is more often late when it carries more rows.

## What was found

**A shifted fleet could not be changed.** After `fleet move` to a new ground alone, as the manual advises, `fleet stolen` failed with "28 rovers are out of range of this floor".
The kept scenario has the rovers where they began, and the check for a floor in other units took that for a mistake. Now `fleet` skips that check, and so does `provision --after` if the ground is the last epoch's.
Writing new places for the rovers would have made them up, and left a fleet that has already shifted stuck. `channel` and `audit` need true places, and still refuse that scenario.

**Two relays on old keys cost a run.** Neighbours at the centre were off during a change. Runs committed without them, and the run in which they came back aborted, on 4 grounds of 7. One relay alone did no harm, on 5 grounds.
They heard only each other, took all others for down, and stood in for their turns, which jammed the waves. Now a relay that has under a quarter of those it has word of up takes no more turns, and names no deputies.
In the simulator, 1 to 4 such relays on three fences lost 5 runs of 12 before, and none after. The four grounds now commit too. We tried no other share.

**A hold that shards do not reach.** A shard that is killed in the contests, and restarted with `--hold`, resumes after the cells. The others do not reach a hold at that slot. Any later hold frees them.

| Also seen | |
|---|---|
| After two moves, a theft took nine runs to be in force | The announcement had 3,172 bytes, and waited behind another |
| A rover that is cut off over a change of timing says `pending` past the deadline, until it hears the notice | The stand-in gives it no clock meanwhile |
| With results that list every tally, a rover waited 19 runs for the first that it had missed | About one came in a run, and added rovers asked for theirs too |

## Not played

Several machines, lossy or one-way links, the plain rule, `sinr`, a modem, seasons, epochs by hand and upgrades. No classifier was trained.
No twin had a relay that restarts, since its salt is then random, and none had deaths aimed at one cell's covers.

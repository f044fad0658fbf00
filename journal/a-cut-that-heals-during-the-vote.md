# A cut that heals during the vote

## The problem

One fleet of 14 in the fault tests made 98.9% of its commits. In one run, 183 steady rovers at one end of a
canyon aborted, and two other plays of the same seed had been perfect. We took it for rare bad luck.

It was not. We copied that fleet's recorded faults into a scenario and simulated it with 24 keys. Four
played the run as the real fleet had, and seven aborted it everywhere. Seeds do not fix a real fleet's timing,
but its record does.

A trace along the canyon showed the cause. Faults had held back the entries of 42 rovers at one end for a quarter
of the run. The rest had waited out their quiet and proposed a table without them, just ahead of the late entries.
That proposal then crossed 50 stations in 450 laps, where entries cross 600. So the far end proposed the full
table, and the two met at 477 votes to 474, with 526 needed.

Our benchmark could not show this. It judged only runs whose untouched stations stayed joined among themselves,
which dropped the runs with a cut, and its faults never reached back into the run before.

## What was built

Figures are the share of owed commits that were made, at 800 stations, from a scratch forerunner of
`laps --cut` and `laps --lasting`. The first column aims the healing at the race, with no other fault. The
cuts of the next two fall at random, among lasting faults. The rule was chosen from this table. [Air time](../docs/air-time.md) has the final ones.

| | Canyon, 790 races | Canyon, 384 cuts | Ladder, 240 cuts | Ladder, 173 runs of faults |
|---|---|---|---|---|
| Before | 90.7% | 96.7% | 76.4% | 93.7% |
| Relay what a proposal lacks, and [shorter rows](a-salt-in-every-frame.md) | 96.9% | 99.94% | 91.1% | 97.3% |
| And after an interruption a complete table waits like any other | 100% | 99.94% | 91.1% | 97.3% |
| **And that wait is a quarter longer** | 100% | 99.91% | 94.0% | 98.2% |
| Half longer | 99.996% | 99.90% | 94.3% | 98.3% |
| Three quarters longer | 99.997% | 99.87% | 94.8% | 98.1% |

**Relaying.** A station could follow a smaller table only by learning what to drop, and only a holder told it:
in one frame of eight, a random third of a bitmap. Each hop had to finish before the next began. What a table
lacks only grows, so anyone can pass on any part of it. It is now a list, which usually fits one frame, and
takes seven frames of eight while it is news. Four of eight cost the cut ladder 3 points. Frames also carry the
highest count of votes, which outruns the set of voters.

**The interruption.** With relaying alone, a test of twelve healing times still failed at one: 205 votes to 195.
When nobody is down, the table with the late entries is complete, and a complete table was proposed after 16
laps. Faults had hidden that, since with them no table is complete. Longer waits help the ladder, and eat the
canyon's margin: its 99th percentile went from lap 1,792 to 1,896 with a quarter, and to 2,072 with three.

## What failed

| Tried | Result |
|---|---|
| Each station judges the interruption by its own lull | Races lost at 400 stations fell from 19 to 6 of 280, and at 800 from 36 to 34 of 240. Near the cut, entries from the far end are still arriving, so there is no lull to see. One proposer is enough |
| Hold back one's own proposal for 100 or 250 laps on hearing of any other | No change |
| Follow a proposal at 5% of the votes, not 10% | Up to 2 points on the cut ladder, and one canyon run of 480 lost |
| Wait half a lap for each missing entry, not one | 2 points on the cut ladder. With plain faults it lost one ladder run of about 90, and shorter waits began to leave steady rovers out |

## A second vote

A dead heat on a canyon leaves a third of the run idle, so we worked out how to vote again. Order the tables. A
station may move to a higher one once R − Q + 1 rovers have voted for higher ones, since its first table can then
never win. That needs no new frame and no second round.

We did not build it. The quorum's margin is what lets agreement survive clones, which can vote for two tables.
This rule spends all of that margin: one clone in both counts can decide two tables. Asking for the margin back
makes the threshold a quorum again. A lost run is allowed, and two results are not.

## What is left

A ladder of 400 hops with lasting faults needs about 1,870 of its 2,176 laps with no cut at all. Where a break
leaves little more than a quorum joined, their votes must cross all of that part and not half, and there is
no time. The traces show the waves at the speed of the channel, so only a longer run mends it.

## Rovers that are not heard

The search's one failing seed at 800 was a planned basin. A rover there can hear neighbours that never hear it,
so it lives on the entries that decided stations air unasked. One frame in eight was too few for wide entries:
nine runs in ten were decided by lap 2,296, and a few rovers never. With half it is lap 1,720, and with three
quarters 1,664. Only planned fleets pay for building those frames.

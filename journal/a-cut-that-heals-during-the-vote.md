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
| And that wait is a quarter longer | 100% | 99.91% | 94.0% | 98.2% |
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

## The second round

We landed the quarter, and the failed fleet made all its commits. Then the independent check added ladders with
lasting faults, and a planned canyon with a cut in every run. Four ladders of six and the planned canyon failed.

**Both sides can propose.** We had only cut meshes early, so that one side lacked a quorum's entries. Planned
places spread entries fast and then wait 650 laps more, so both sides hold most of the table and their timers
end together. The smaller side's proposal was backed, and the larger side followed it and left out its own
steady rovers. A station now follows nothing smaller than the table that it rested on. In fleets of 100 with
random cuts, runs that left steady rovers out fell from 8 to 1 in 2,400.

**The planned wait was paid twice.** After a healing it began again, and ran into the last call. It is there for
hidden rovers, who have had their time by then.

**The first proposal came late,** since it waited a lap for each missing entry, and a ladder's votes take 200
laps to reach a tenth.

| Commits made, on new seeds | Ladder, 225 cuts | Ladder, 190 runs of faults | Planned canyon, 440 races |
|---|---|---|---|
| The quarter | 94.3% | 97.5% | 98.0% |
| Follow nothing short | 94.3% | 97.5% | 98.1% |
| And wait for at most 96 missing entries | 96.0% | 98.0% | 97.4% |
| And follow at 5% | 98.2% | 98.2% | 98.1% |
| And wait half longer | 98.5% | 98.0% | 98.1% |
| **And the planned wait once, with the limit and the lull scaled to it** | | | 100% of 224 |

Each change had looked like noise or a loss when tried alone in the first round. A fixed limit on missing entries
hurt the planned canyon, where that term is what lets the larger table go first, so the limit is half the quiet.
The longer wait costs a chain of 40-cliques 2 to 7 points, most likely from false interruptions.

The independent check then passed the planned canyon, and found its six ladders worse: 96.2%, from 97.8%. Those
figures rest on five runs that nobody committed. On nine simulated ladders of 128 runs each, the second round took
97.2% to 97.9%, and was the better on six. So we kept it, but on ladders it does little more than move the losses.

## What failed

| Tried | Result |
|---|---|
| Each station judges the interruption by its own lull | Races lost at 400 stations fell from 19 to 6 of 280, and at 800 from 36 to 34 of 240. Near the cut, entries from the far end are still arriving, so there is no lull to see. One proposer is enough |
| Hold back one's own proposal for 100 or 250 laps on hearing of any other | No change |
| Wait half a lap for each missing entry, not one | 2 points on the cut ladder. With plain faults it lost one ladder run of about 90, and shorter waits began to leave steady rovers out |

## A second vote

A dead heat on a canyon leaves a third of the run idle, so we worked out how to vote again. Order the tables. A
station may move to a higher one once R − Q + 1 rovers have voted for higher ones, since its first table can then
never win. That needs no new frame and no second round.

We did not build it. The quorum's margin is what lets agreement survive clones, which can vote for two tables.
This rule spends all of that margin: one clone in both counts can decide two tables. Asking for the margin back
makes the threshold a quorum again. A lost run is allowed, and two results are not.

## What was left

[A third round](following-a-smaller-table.md) replaced the rules on backed and short proposals.

A ladder of 400 hops with lasting faults needs about 1,870 of its 2,176 laps with no cut at all. Where a break
leaves little more than a quorum joined, their votes must cross all of that part and not half, and there is
no time. The traces show the waves at the speed of the channel, so only a longer run mends it. We worked out
two ways to drop the quiet, which would give back 230 laps: neighbours that vouch for a dead rover, and judging
the missing ones by their order of arrival in the last run. Both trust a mesh not to move. An 8% longer run, which
is what they would gain, made 98.6% of commits, so we built neither.

The planned canyon's lost run still fails with 7 keys of 32. Its cut parts the fleet 40 to 60 and heals between
the two sides' timers, and the smaller side can hold the larger table. No station can tell which side it is on.

## Rovers that are not heard

The search's one failing seed at 800 was a planned basin. A rover there can hear neighbours that never hear it,
so it lives on the entries that decided stations air unasked. One frame in eight was too few for wide entries:
nine runs in ten were decided by lap 2,296, and a few rovers never. With half it is lap 1,720, and with three
quarters 1,664. Only planned fleets pay for building those frames.

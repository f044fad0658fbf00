# Voting in one crossing

The first design gathers until a public slot and then votes: one crossing of the mesh for the entries and
half of one for the votes, each with its own margin. That was 448 s. The slowest mesh needs about 1,250 laps
to pass one bit end to end, so 300 s leaves room for little more than one crossing.

Figures are for 800 stations, from `crates/sim/examples/laps.rs`. Early ones rest on 4 to 40 runs each.
[Air time](../docs/air-time.md) has the final comparison.

## The idea

The middle of a chain has every entry after half a crossing. If each station votes as soon as its table is
complete, the votes travel outward with the last entries, and each end has 421 of them at about 1.05
crossings. A station still votes once, after saving, so safety does not change. All the difficulty is in
knowing that a table is complete when some rovers are dead.

We considered a central committee and did not build it. Its decision would not put the table on a quorum of
disks, and the centre is not known on a cold start.

## What failed

| Rule for a table that lacks entries | Result |
|---|---|
| Vote after 70 quiet laps, and one for each missing entry | With 5% faults, 62% committed on a canyon and 11% on a ladder |
| The same, never while a larger table is heard of | Half of the canyon runs still split |
| Vote as late as the deadline allows, judged by when the table last changed | Canyon 100%. Ladder 0% even with no faults, from the next cause |
| Give frames to entries before votes while the last entries pass | Ladder 75% of runs |
| Wait longer the later the table changed | Ladder 50% of runs |
| Vote at a public slot 800 laps before the deadline, if quiet | Ladder with faults 97% of runs, and none on a ladder that is cut for a quarter of the run |
| Vote after 200, 300 or 420 quiet laps | Ladder with faults 100% for all three. Only 200 was in time on the cut ladder |

The last is what shipped, with the wait scaled by √N and by the highest degree heard of. It is the first
rule with a larger constant. What made the constant affordable was [smaller frames](carrying-entries.md),
which turned the same 300 s from 1,632 laps into 2,176.

## Wrong guesses

**That entries arrive as a steady stream.** Fronts from neighbouring stations merge as they travel, so after
300 hops entries come in bursts of dozens, 100 to 200 laps apart. One station that mistakes a gap for the end
proposes a short table, and everyone beyond it follows. On a ladder any such rival loses the run, even a small
one, since the quorum must then come from the far side.

**That dense camps are fast.** In a clique of 40, a station's frame is heard once in 40 laps. The last of 800
stations gets its own entry out after 270 laps on average. So the wait has a term for degree, and frames carry
the highest degree heard of.

**That votes are cheap to send at once.** A station that had just completed gave most of its frames to votes,
and so slowed the very entries that its neighbours needed in order to vote. The wave fell to a third of its
speed.

**That a station which lacks entries will be heard asking.** With planned places some rovers hear one set of
neighbours and are heard by another. Once everyone around had decided, nobody sent entries, and 3 to 8 rovers of
a basin aborted every run. The long gather of `phased` had hidden this. Decided stations now air entries in one
frame in eight.

**That a cleverer timer would do.** We spent most of the effort on estimating a station's place in the mesh from
its own arrival times. A station at a front that sees a long gap looks just like one in the middle.

**That planned places need only a slightly longer wait.** A rover that the ranking hides can go unheard for
hundreds of laps. With 250 more laps of quiet, 3.8% of a planned 40-rover canyon's runs left a live rover out; with
450, 1.2%; with 650, 0.3%. That wait then outlasted a small fleet's run, and a test failed with half the stations
aborting. Planned classes now have at least 3,200 laps, which costs a small fleet more battery than sleeping saves.

## What it gives up

`phased` has 35% more laps and votes at a time that does not depend on the mesh, so a long gap between entries
cannot split it, and it commits on the crowded chains that `wave` is too short for. A cut that heals just as one
side proposes can split the vote under either. Both are kept, and
`wave` is the default.

A second vote after a split would be safe once a station knows that its first table cannot win, but learning
that takes another crossing. [A later look](a-cut-that-heals-during-the-vote.md) found a better reason against it, and a
way to make splits rare.

## Why 160 hops is not shorter

We expected run length to follow depth. It follows the number of stations: a chain of 6-cliques that share a
station has 160 hops and a floor of about 1,150 laps, and a chain of 40-cliques has 40 hops and a floor of 880,
against the ladder's 400 hops and 1,250. Sizing by depth would have met 200 s by leaving those meshes to abort.
The default covers them, and an operator who has measured a mesh sets `laps`.

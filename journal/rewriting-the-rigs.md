# Rewriting the rigs

[Three searches](a-third-search-for-lines-to-cut.md) had found little to cut. So we read the simulator, the checker, the search, the radio, gossip, apertures, the algorithms and the wire whole, about 30,000 lines, and looked for a simpler design of each. We hoped for 5,000 lines. The rewrites saved about 250, and new tests took as many.

| Step | Lines, net |
|---|---|
| One face for gossip's frames, one codec for a share's head, and the apertures' tests as tables | -101 |
| One rig for copies of a station, seeds by the command's own options, one memory in the model check, and the checker's stories. With them came the judge's rosters and their test | -45 |
| Seasons derived from the epochs, the class's limits, and its circle of files | -35 |
| The simulator's two circles | -8 |
| Tests for [the planted bugs](all-the-planted-bugs-in-one-build.md), and the judge of quorums | +206 |

After the changes to gossip and the simulator, `simulate` wrote the same history, events and tap as 0.9.0 on two canyons, one of them with no fence. We did not time it.

## What would not pay

These are estimates from reading. None was built.

| Idea | Why not |
|---|---|
| One harness for all who play the core | There is one: each rig that plays nodes drives `sim::Host`. What differs is the air, which is each rig's purpose: collisions, turns, or an adversary |
| `check` as the model check's judge | A state must be small and hashable, and `check` keeps the whole history |
| One enum for the faults of a `Backend`, or for the requests of `Control` | About 50 lines each, and longer callers |
| A crate that derives operators | About 35 lines, for one more macro crate |
| A crate for bits | Frames read zeros past their end and drop what does not fit. A `Result` for each field would add more than the plain reader and writer have |
| A simpler gossip or aperture schedule | Each rule changes the frames or the plans, and so the measured figures. That is a redesign of a feature |

Wrong guess: that rigs which were written at different times would repeat each other.

# The laws of speaking on the thin fence

Contests are half of a run's air time. Their length is the rate at which a post in a cell hears frames, since a listener hears no more than it does, and that rate must be the same from an empty cell to a depot of the whole roster.
We looked for a law with a higher rate than the design's, and found that there is none. The code is `schedule/thin/law.rs`.

## The law

Each slot is a round of rovers or of callers. Rovers send frames at a level under a ceiling c, which gives a crowd of n the weight 1 − (1−c)ⁿ. Or j callers send, with the weight 1/j, and each rover spoils that with noise with the chance c, which leaves (1−c)ⁿ.
A poll is the contest of one rover with c = 1. With the listener as the only caller it is the law of 0.7.0's fence with no spares, but for the poll, which now hides a rover that dies in it.

Slots for each entry that is heard, for a roster of 800 at the best ceiling, by calculation:

| Law | Callers | A crowd of 40 | Of 10 | One rover | A poll's turn |
|---|---|---|---|---|---|
| 0.7.0: spares contend like rovers | 3 | 7.81 | 9.45 | 29.1 | 4 |
| m drawn ids speak, as in the design's model | 3 | 6.79 | 8.12 | 9.10 | 2.83 |
| **A leader and coins, with noise** | 3 | 6.81 | 8.12 | 9.10 | 2.83 |
| The same | 2 | 6.46 | 7.78 | 8.76 | 2.5 |
| **The same, on the default fence** | 1 | 5.93 | 7.26 | 8.26 | 2 |
| No hiding: each speaks with the chance 1/n | | 2.68 | 2.58 | 1 | 1 |

We gave up 0.3% for the coins. With drawn ids a rover needs up to 800 draws a slot, where it now needs about ten. And two copies of one rover would always collide, so a cell with only them would lose the share c of its frames, and no echo would ever show the copy. With coins they collide only as leaders, which is the 1% that 0.7.0 also has.

## The floor

A rover may die between any two slots, so each slot must sound alike by itself. We let a linear programme mix every kind of slot: f ids send frames and z noise, while j callers send frames and y noise. The rate was allowed to depend on how many callers live.

| Roster | Crowd | Callers | Kinds of slot | The best mix | The law of drawn ids |
|---|---|---|---|---|---|
| 1 | 1 | 3 | 30 | 2.8333 | 2.8333 |
| 12 | 3 | 3 | 910 | 4.6355 | 4.6355 |
| 20 | 2 | 3 | 2,310 | 5.3566 | 5.3566 |
| 24 | 4 | 3 | 3,250 | 5.1742 | 5.1742 |
| 24 | 4 | 1 | 975 | 4.3037 | 4.3037 |

So the law is the floor among those that treat ids alike and draw each slot afresh, at least on these rosters. The reason is plain. Callers' frames can only grow fewer with a crowd, so rovers' frames may never fall as it grows, up to the whole roster. That costs ln(roster / crowd), and a fleet of 20 camps always has the same ratio.

For camps of 40 that are 255 m apart, listeners 210 m apart and 10 colours, the floor is 33 × 5.93 × 10 slots of 97 µs, or 190 ms. A tenth of all frames lost makes it 211. [The run](the-thin-carrier.md) spends 358, and the rest is for cells whose neighbour is down.

## What else was tried

Whole runs of 800 rovers in packed camps, 24 each, with 5% down and 10% lost. Luck is about 0.3 points.

| Change | Rovers heard | Kept |
|---|---|---|
| 1.3 frames for each rover of a crowd, an echo every 24 rounds | 98.5% | |
| 1.0 frames, which is 73 ms less; or 1.8, which is 97 ms more | 95.9%; 99.4% | No |
| An echo every 16 rounds; or every 32 | 98.7%; 97.8% | 16 |
| A rover contends in one of its cells at a time, at first | 98.3 to 98.4% | No |
| It contends in each of m cells with the chance m^−1.5; or m^−2.5 | 98.3%; 96.8% | No |

We had expected the last two to help, since they favour rovers that have only one cell. But every cell is busy until late, and a smaller crowd leaves more rounds to the listener.

The ceiling first ended at 0.6, and a test then left out a rover that was alone in its cell, with no fault. A ceiling of 1 costs a crowd of ten only 14% more, so the last blocks now have it.

On paper only:

| Idea | Why not |
|---|---|
| Hide only crowds up to the class's bound | It saves ln 5, but needs plain coins, which cost as much. And a depot would show |
| Drop the ids that are known to be elsewhere | 14% at best, and every listener would need news from the whole fence |
| A caller takes over only once the listener has died | It saves 0.83 slots a frame, and leaks until it has noticed |
| No law at all behind muffled listeners | An ordinary post hears nothing in a cell there, so this would halve contests and polls, which is about 0.2 s. But a post that is 17% deafer would then count the rovers. It is the only way that we know to 0.4 s at 10 colours |

## The proof

`Law` takes its luck from `Dice`. The tests give it dice that take every outcome in turn, and integrate the level by the tanh-sinh rule, so they sum over the product's own functions. Every difference is under 10⁻¹¹.

    cargo test -p quiet-mesh-core --test thin_proofs laws -- --nocapture

- One slot: every set of up to 6 rovers, with every set of up to 4 live callers; and 1, 40 and 800 of 800.
- Three slots of a contest and of a poll, with echoes: 259 cases each of who reaches the post and when two callers die, each with all 64 ways for three rovers to die.

| Control | Moves the recordings of a contest by | Of a poll |
|---|---|---|
| All three callers die | 0.28 | 0.35 |
| Frames in place of noise, and one caller dies | 0.08 | 0.14 |
| No noise | 0.39 | 0.51 |
| The ceiling follows the crowd | 0.17 | |
| Two rovers share a seat | | 0.73 |
| The same draws sound again | 0.31 | |

It is a proof for one post, or for posts that hear the same speakers. Two that hear different ones can tell, and only the fence's rule keeps them from that.

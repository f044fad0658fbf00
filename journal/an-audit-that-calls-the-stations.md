# An audit that calls the stations

The audit's model of the cells had its own copy of the law of contests and of the rule for seats. A test held it to the simulator, but each change
of the rule had to be made twice. Nor had any control broken a poll, and an audit of 10,000 rovers on 375 km had never been timed.

## What to call

| Option | A run of 800 | Outcome |
|---|---|---|
| The protocol in the simulator | About 1 s | Kept for real frames. One audit plays 56,000 runs |
| Every station's planner and the channel, with modelled cues | Estimated at 100 ms | Not built. Nearly all of it is covers and gates that no post can hear |
| One cell and one block at a time: `OpenCell`, `Seating` and `Seats` | About as before | Chosen (16e21b3) |

The planner and the audit now ask one `OpenCell` who speaks in a slot, with the same keyed draws. What stays modelled is what a rover hears.
The posts' side keeps its own rule of collisions, since it has receivers that the channel lacks. It had two copies, for cells and for rovers alone, and now
has one. That gave the same features to the last bit in 11 of 12 cases, and differs by rounding for capture on apertures. It costs rovers alone about a tenth more CPU.

## The rival could not see a poll

A poll gives one frame in two slots whether or not a rover has the seat. That is its purpose, and it also means that counts of frames say
nothing of it. A listener that always takes the first half shows every seat, and leaves each count as it was. So the missing control was
a missing feature.

We added which half has the frame, and expected that to do for `half-vote` too, where a rover speaks in the second half alone. It did not: the
poll then has two frames or none, so both the count and the tilt keep their means, and the test came out `inconclusive`. With a count of polls that have
two frames, both controls score 100%.

## Playing only what a post can hear

CPU seconds for `audit --rivals 1 --train 100 --test 100 --meshes 0` on 10,000 rovers and 375 km, once each on a busy machine:

| Version | Seconds |
|---|---|
| 0.2.0: its own draws, in every cell | 174 |
| The stations' draws, in cells with a contest or a post (16e21b3) | 204 |
| Only the rovers within a guard's reach of a cell that a post hears (a9dd438) | 55 |

We had hoped that skipping idle cells would pay for the real draws. It did not, since on 375 km every cell has a contest. But at most 128 posts
stand on bare ground, whatever the length. Rovers further off can change only when the heard ones find their seats, by taking seats in the cells between.
The test against the simulator now plays the model to two posts at a time, so that it leaves out as many rovers as it ever does.

The whole audit then took 3,500 s of CPU on 375 km, but 7,200 on 75 km, which is about what 0.2.0 took there. The short trial had given 57 s on 75 km
against 55, and we wrongly took that for the whole. There the posts' surroundings are most of the ground, and each cell has a crowd whose every
coin and echo is now played. The next lead is to skip the echoes of rovers that have their seats, which are an eighth of the time.

What is left still grows with the fleet: the faults, the fixes, and the rehearsals that place the posts.

## Two controls score less, and the rival is not why

Accuracy in percent over 10 pairs together, `--seed 77 --test 300`:

| Control | 0.2.0 | The new law of contests, in the old model (d16d8c2) | In this model |
|---|---|---|---|
| `no-roll-call` | 83.8 | 81.0 | 80.8 |
| `dead-listener` | 58.8 | 56.0 | 56.9 |

On the 3 pairs of the manual (`--seed 5150`), 0.2.0 scores 68.9 and 54.3 where today scores 68.0 and 52.8. The drop came with the law, most likely because a rover now sends fewer frames before it is seated.

## Two scares

Two scores of 55.8% came up in one table of 280, where luck should give 53 to 55. The same trained classifiers scored at most 52% on five times the
runs, and 80 fresh pairs at `corners` had a mean of 50.2 and a deviation of 1.51, against 1.58 for coins. Later the test of a sound fence scored 53.9% on
its 800 runs, and 50.2% on 16,000. It would have failed after about one change of the draws in ten, so it now scores 2,000 runs against the same bound.

## Size

The crate, its command and their tests had 8,524 lines, and have about 7,800 with three more controls. The tournament and the pooling share an arena, a
subject keeps its terrain, both verdicts follow one rule, and the tests share their set-up. The rest is features that the manual promises. The largest
is the fast player for rovers alone, about 450 lines, without which their audit would take hours.

# A leader in each contest

Entries took 149 of a run's 471 ms, against a floor of 20. Their length is set by a camp of 40 that has one cell left, and that camp is
collected at the rate at which a post hears frames. Hiding fixes that rate: it must be the same for every crowd from none to the roster.

[We had tried](sizing-the-phases.md#the-cells) a linear programme for a better law, and it promised 5%. We took that as the limit. It was the limit only of
laws in which every rover tosses its own coin.

## What was being wasted

Draw the level p with a density of 1/p, and exactly one of n speaks equally often for every n. The density has no finite sum, so Gauss's
rule stood in for it, with 50 nodes and 9.0 rounds for each frame. In the rounds with the lowest levels, hardly anyone *on the whole roster* would speak.
They serve only to make the sum come out for crowds that cannot exist.

Rovers know the roster and share a key, so they can leave those rounds out. Take the speakers that the whole roster would have, and
demand at least one. The first of them, with j rovers before it, has the weight 1/(j+1), and p then follows a beta law. So a round is a **leader**
who speaks, j who are silent, and coins for the rest. The weights sum to the harmonic number, 7.26 for 801, and the result is exact where Gauss's rule was off by 0.004%.

We came to it from a law with no coins at all: choose m ids at random, with m drawn in proportion to 1/m. That is the same law, but each station
would draw 110 ids a round.

## The ceiling

High levels are of no use to a camp either. Stop at a **ceiling** c, and the frames that are missing are just those that the listener would make
by speaking over rovers at level c. That costs a weight of 1, and saves ln(1/c). We had tried a fixed ceiling before and dropped it, since the
last few rovers then wait long. A ceiling that rises as the camp dwindles keeps the gain. It follows from the block's number alone.

The rovers of 40 that are left in one cell, by exact calculation:

| Law | Rounds | Left | With 10% loss | A lone rover's chance, with loss |
|---|---|---|---|---|
| Gauss's rule | 336 | 5.4 | 8.3 | Under 0.05% |
| A leader | 272 | 5.3 | 8.2 | Under 0.05% |
| A leader | 240 | 8.7 | 11.6 | Under 0.05% |
| With a ceiling of 0.15 | 240 | 6.0 | 8.4 | 0.6% |
| With a ceiling of 0.3 | 240 | 6.8 | 9.7 | Under 0.05% |
| **With one that rises from 0.07 to 0.7** | 240 | 4.7 | 7.5 | 0.2% |

So the leader by itself saves 19%, and the ceiling 12% more.

## In whole runs

Gauss's rule is in `ffbce8d`, and the leader came in `d16d8c2`. Each row is 320 runs of camps, with 5% down.

| | Entries | Members | With 10% loss | A rover sends |
|---|---|---|---|---|
| Gauss's rule | 149 ms | 98.95% | 98.76% | 3.6 ms |
| **A leader and a ceiling** | 106 ms | 98.93% | 98.70% | 1.0 ms |
| The same in 13 blocks, not 15 | 92 ms | 98.67% | | 1.0 ms |

The battery gains most, which we had not foreseen: the high levels were where a camp spent its transmissions. The ceiling's height hardly
matters. From 2.5 to 5 speakers at the ceiling, members moved by 0.02 points. An echo every 8 or 12 rounds in place of 16 moved them as little.

So we kept 16, and that was wrong. Camps packed at one end, with 10% loss, then had 95.7% members where Gauss's rule had 96.2%, in 800 runs. An echo names three
rovers, and 16 rounds now bring 2.7, so where every cell is busy the echoes fell behind and rovers spoke again. With 12 rounds, for 2 ms more, 97.9% are echoed, against
97.2% with 16 and 97.8% before (192 runs).

## What it costs

Two copies of one rover have one number, so they lead or are silent together. While both contend in one cell, a post hears about 2% fewer
frames there in a fleet of 800. With coins alone, copies showed nothing.

## Not built

- **Learning the crowd's size.** After a success the level tells roughly how many contend, and to use it again would succeed one time in four.
  But that is the same for every crowd only if every rover hears the echo. With frames lost, an empty cell would differ from a full one.
- **Inviting half the ids at a time.** On paper a camp needs 310 rounds, not 321, since the listener takes more of the frames.

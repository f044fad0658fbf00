# A rival for the thin fence

The audit's model of 0.7.0 knew a gate, fixes and spares, and put its posts in holes. The thin fence has none of those, and by default no hole. [The manual](../docs/audit.md#results) has the figures.

## How to play 56,000 runs

| Way | A run | |
|---|---|---|
| The simulator | 1.8 s for 800 rovers | A day of CPU for one audit. Kept for `protocol=on` |
| The simulator with no rovers, or a model of the rule | Not built | The first would play 200 stations for posts that hear none. The second is a second copy of the rule |
| **The core's `Relay` and `Guest`, only where a post could hear** | About 1 ms if no post is bare | Chosen |

A post under one cover that never fails, from a station that cannot be asked to call, hears nothing of that colour. On the default fence that is nearly every post in every run. Otherwise the cell's listener and its roll are played, with frames that the audit does not read.
The roll call, the orders and the choice of callers all changed while this was built, and the model needed no change. A test holds every cover and call to the simulator's exactly.

Where posts do hear cells, a run of 120 rovers took about 35 ms. Three fifths of that was each station drawing its cell's round again, mostly in the cipher's set-up for a single block. `CellDraws::round` now lets a player remember it, which gave 12 ms.

Seats are modelled. A rover seeks one in every cell that invites it, so no neighbouring cell is needed, and it speaks more than a real one. The price is that its counts can no longer be compared with the simulator's.

## Counting what a classifier cannot learn

Three failures in one place come too seldom for 500 runs to teach. For 0.7.0 a second rival knew one kind of proof. Now each run notes whether any rover reached a post outside the law's terms: with no live caller, from two cells, or with another post that hears other speakers.
That bounds every rival, if the law is sound. Under the plain rule it gives 92% from 300 runs, where the old rival got 94% from the same three deaths, so the bound is close.

It found what the classifiers did not. Every score with lost power is 50.0. But rovers that stray off the floor are bared in 13 runs of 60,000, and those on it in 1, as [the second reader](thin-fence-read-by-a-second-reader.md) foresaw.
That is 53% from 300 runs, on average over six grounds, and a single ground may be over 55%. A placer that weighs thin cover would mend it, and is not built.

## Finding the thinnest ground

The rival rehearses one run, and notes who reaches each of some hundred places in a cell. A post, or a pair, is worth 0.05 to the power of the stations that must fail.
Under smooth shadowing of 15%, covers' crossings and 300 random places bared nobody in 300 runs, and we nearly believed it. Four rounds of searching round the least covered places raised that to 1 or 2% of runs. A longer search would find more.

## Wrong guesses

- **That the old flaws would show.** No post hears a muffled cell, so no flaw in a law could. Each now also takes back the steps by which covers pass the listener, and the tests plant them under the plain rule, where they show alone.
- **That covers which end at the listener would leak.** In a small fence they did not. `short-covers` takes a fifth more.
- **That a post always hears a cell.** The first 2,000 real runs were called inconclusive, as "no post heard a frame", since only the cells' slots were counted. No tap of the default fence could have passed.
- **That energy detectors always win.** A cover's energy is always there. They need a higher threshold too, and then score 95%.
- **That a moved relay would show.** We moved up to 30 of 107 stations by up to 500 m, and none of 300 runs of each case bared a rover. Nor did powers that swing by 3 dB. Those relays had not yet measured, so none noticed its move:
  a station takes the first paths that it measures for those of its place.

# One simulated station, and 10,000 of them

The simulator, the model check and the hand-made tests each had their own station: a node, a store, and a loop that passed writes between them.
The search wrote its own record for the judge beside the player's, and had two clients for inputs. A change to how a node is driven had to be made three times.

Now `sim::Host` is the one station, and `History` the one way to the judge (28f0caf). What still differs is who plays the air: the channel rule, an adversary
with no geometry, or stations that speak in turn. The last two can hold two copies of one id, which no schedule can.

## Showing that nothing was lost

We planted the bugs behind a switch, so that one build serves all, in the commits before and after the merge. Their cores are the same.

| Bug | Search | First seed that finds it, before and after | Seeds that fail, before and after |
|---|---|---|---|
| A quorum of half | Plain | 15 | 7 of 50 |
| A quorum that spares no disk | Plain | 63 | 5 of 200 |
| A motion saved before it is endorsed | Plain | 5 | 20 of 50 |
| A motion on an older book | Plain | 871 | 1 of 750 |
| An acknowledgement before the sync | Plain | 11 | 14 of 50 |
| A recovery that ends too soon | Plain | 22 | 5 of 50 |
| A receipt that no addressee gave | `--orders` | 1 | 10 of 50 |
| A motion that no deputy endorses | `--cells` | 28 | 4 of 50 |
| Parcels that are given twice | `--cells --orders` | 28 | 1 of 50 |

The search's other seven were as alike, and so were the finds of `simulate`, the model check and the hand-made tests. The quick cases of the model check visit the same numbers of states, and four deep ones are within their spread from run to run.
Of the coverage counts of 300 seeds, two rose by half, because a crash just after a write had been counted only once the station was dead. No other moved by over 0.6%.

The weakest find is the motion on an older book, at one seed in a thousand. The model check finds it too.

## What 10,000 stations cost

We expected the channel to be the cost. It was 2% of the time. Four fifths of the memory was one table: every station held the last book and the run's motion, each with a
row for every station.

| Option | Result on 75 km |
|---|---|
| Rows that are copied only when written, and a memory of the last call in each thread of the core | 1.06 GB from 7.0. Refused: a core that is sans-IO should have no hidden state. It was never on the main line |
| The same rows, and a hook that the simulator gives the fleet (7b3005e) | 1.09 GB. It does not share the encoding of the saved book, which is 5% of the time |
| Sharing the algorithm's result too | Not built. An algorithm that differs between stations must show in a simulation |
| The speakers of a slot on all cores (cfa190e) | 2.5 times as fast on 32 cores, for twice the CPU. A test holds it to the same frames |

One run of `simulate`, three times in turn on an idle AMD EPYC of 32 cores, at ffbce8d and 1e8fcf0. The phases changed between these too.

| 10,000 rovers | Before: seconds | GB | One core: seconds | GB | 32 cores: seconds | GB |
|---|---|---|---|---|---|---|
| 75 km | 52 (51 to 65) | 7.0 | 40 (39 to 42) | 1.1 | 16 (15 to 18) | 1.5 |
| 375 km | 187 (177 to 197) | 14.7 | 165 (161 to 166) | 4.0 | 54 (49 to 57) | 4.0 |

The floor is the frames that are heard, since each station must open its own. With 5,000 rovers on 187 km, hearing is 60% of the time and speaking 12%. The largest parts are a
relay's scores of what it has passed on, at 18%, and the seal, at 18%. We did not reach the floor on many cores: planning, the channel and the inboxes stay on one.

Wrong guess: a `take_while` was 7% of the profile, and we took it for a blob's count of its rows, and made that a field. The call graph then showed it to be the packing of entries into a frame.

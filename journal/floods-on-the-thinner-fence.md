# Floods on the thinner fence

**Problem.** On [the thinner fence](the-thinner-fence.md) five fault tests failed, and four were moved to the fence of 11 colours. Once relays voted, three failed there too.
The guess was that the placer laid too few guards. It was wrong: each station's turns, rows and stall showed four faults of the protocol, which more guards had only made rarer. No relay of the default fence moved.

Each flood takes the listeners within 750 m, in a first run of 600 rovers that loses a tenth of its frames. Figures are the owed rovers that were left out, of about 500.

## A flood on the root

The acceptors stand along the floor. Those that a flood leaves are in two groups that do not hear each other, and neither is a majority.

| Change, in order | Straight 7.5 km, six floods on the root | The same on 11 colours, three floods |
|---|---|---|
| None | Of two: 14, and the run | Of one: 12 |
| The nearest station to each flooded acceptor forwards offers and locks, and joins the pool | 10, 0, 28, 182, 22, 8 | Of one: 36 |
| The first live acceptor proposes. The one that heard most frames stood far out, and heard one shore | 0, 0, 0, 0, 0, 9 | 13, 30, 55 |
| *Dropped:* the one nearest both shores proposes | 93, 0, 0, 0, 0, 71 | 0, 0, 0 |
| The detour leads to that first acceptor | 0, 0, 0, 21, 0, 2 | 0, 5, 0 |
| It alone asks in the pool. Far acceptors lacked half of the rows, and used the pool up | 0, 0, 0, 17, 0, 0 | 0, 0, 0 |
| The detour is always taken then. The waves were quick enough outward, and not inward | None | None |

A forwarder has no bit among the lockers and makes no draft, so the rule of one proposal is as it was. It goes by the list of who is down, which no rover changes.
That list errs often on a radio with a long turnaround, and at first forwarders jammed live acceptors there and cost a run. So a station forwards for none of which it had word in the last watch.

On a straight floor of 9 km three floods of six still cost the run. With a longer reach fewer than 11 stations stand far enough apart, and the rest of the list was filled from beside the root. It is now filled from the far ends, and with the last row above all six count everyone.

## A flood in the vote

The decision had a spare cycle of waves, but no watch comes before it. Three stations could reach the far shore, and the word crossed in none of their turns, so 207 rovers did not commit.
That cycle now holds a round in which every station has a clear slot, in the middle of the decision and of both tallies. It costs no air. None of 42 floods then left a rover out.

## The shores

A cell beside a flood needs a raise from nearly every cover that it has left. By calculation two blocks of raises lose a cover's word 2.8% of the time, and three 0.4%.

| Blocks | Winding 12 km, 14 floods | On 11 colours, 18 floods |
|---|---|---|
| 2 | 6, 4, 1, 1 | 11, 7, 1, 1 |
| **3** | 1, 1 | 1, 1 |

The third adds about 1% to the air. One flood had cost 132 rovers on 11 colours before relays voted. That did not recur afterwards, and was not traced.

## On new floors

Afterwards we played 38 floods in each of three phases, on two straight floors and two winding ones that had no part in the above. None cost a run.
Before the run or in the vote, none left out more than 2 rovers. **In the gather four still left out over 1%:** 7, 46, 75 and 198 rovers. In the worst no detour was taken. `pace_of_waves` credits the far shore with the launch if it is in the root's reach, and probably another acceptor proposed. The others were [traced later](quick-crossings.md#floods).

## The plain rule

The test's 98.99% was the plain rule's, and hid 97.4% in camps. The default counted 99.9% or more. So the plain rule is laid for more, and a fence that stands keeps its aim.

| It serves | Relays on 3.75 km | Counted, 5% down | In camps of 40 |
|---|---|---|---|
| 99.1% | 57 | 99.0% | 97.9% |
| 99.5% | 63 | 100% | 98.6% |
| 99.6% | 64 | 99.4% | 99.2% |
| **99.7%** | 68 | 99.8% | 99.9% |
| 99.8% | 73 | 99.9% | 100% |

## Moves

The test moved two relays by their rank, and on the new fence one was a guard. We moved each relay of a 2 km floor across it in turn, with no fix, and counted those that said so within 12 runs.

| Move | Default: listeners, guards | 11 colours |
|---|---|---|
| 40 m before the first run | 17 of 19, 0 of 10 | 21 of 21, 3 of 12 |
| 30 m after five runs | 17 of 19, 0 of 10 | 20 of 21, 0 of 12 |
| 100 m before the first run | 18 of 19, 3 of 10 | 17 of 21, 5 of 12 |

So paths show a small move somewhat less often. The listeners that missed one are the last two of the row, and the guards stand further out, where a step is more metres.
A relay's fix shows a move as before. What a post would hear after a missed move was not measured.

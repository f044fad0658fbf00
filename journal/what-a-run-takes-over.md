# What a run takes over

[The book](the-book.md) and [receipts for orders](receipts-for-orders.md) have replaced this design.

## The problem

Three things that a season needs had one cause: a result was a function of one run's table and
nothing else. The sum fell from 660 to 540 when two rovers died. A brief crash cost a rover the site
that it had won, because the only state was a memo that a restart forgets. And one waypoint needed a
column in all 800 rows.

Whatever passes between runs must be the same at every station that commits, including one that was
wiped a minute ago. Stations do not even agree on which runs committed: one can commit while the rest abort.

## Options

| Option | Verdict |
|---|---|
| Put each absent rover's archived row into the table | Not built. An archive holds every table that its station voted for, so it has tallies that no run counted. A rover that enters a run which aborts, and then dies, would add them. Rows for the dead also travel in every run. |
| The proposer adds the absent rovers' total to its proposal | Not built. It gives the sum but no state, and a proposer that has just been wiped does not know it. |
| Members enter what they have added since the last commit | Not built. A member that aborted the last run does not know whether it was counted there. |
| Each entry names the newest run that its station committed, and the result builds on the newest named | Built. |

The decided table fixes the run that is followed, and that run's memory is the same wherever it
exists. So the result is still fixed by the table, though it cannot be computed from the table's
bytes alone. In a steady state the column is 0, which costs one bit in a frame, and every station
builds what it needs from its own memory: no frame is spent, however many rovers are dead. Only a
station that missed the followed run fetches anything. For the census that is about four bytes for
each absent rover, and nothing if none is absent. A recovering rover's tally travels only where it
differs from its row.

The price is a new way to abort: holding the decided table but not what it names.
[Streaming a blob](streaming-a-blob.md) has what that cost and how it was cut.

Recovering rovers' entries name their runs too. With members alone, the first run after a restart of
the whole fleet would follow nothing, and lose the season.

## A run that few committed

It can be skipped, and no rule avoids that without making the next run wait for a station that may be
dead. Paxos would have the voters offer the table again, but then a run that every client was told had
aborted would count. So skipping is allowed and shown: each result has `follows`. A decided table has
a quorum's entries, so a run that half the rovers committed is always followed. `check` holds each
result to the run that it names, and that name to the members' own commits.

## Orders

An order's bytes are a blob, and the sender's entry holds only a bid for the room. The winners follow
from the decided table. The memory logs each sender's greatest carried stamp, so a sender that missed
the run, and offers the order again, is told the run and repeats nothing.

| Option | Verdict |
|---|---|
| Spare rows in the table for an order's bytes | Not built. Senders would contend for the rows, inside the gossip. |
| Flood in one run, and carry in the next if a quorum holds it | Not built. It survives a sender that dies at the wrong moment, but every order takes two periods, and every row a bit. |
| A bid of 32 bits | With all 800 rovers bidding, 372 and 659 held the decided table in two of four runs on a canyon. |
| A bid of 16 bits | Built. With the run 15% longer too, all 800 committed three such runs of three. |

A bid's 10 bits of hash only break ties. The sender's term in the blob tells a copy's orders from the
original's. Two copies with one term, equal entries and different orders are confused once in 1,024.

## A sender that fails mid-run

A decided table named an order that nobody had, so one station stopped the fleet: in a test of 24 in
which the sender falls silent after one block, none of the other 23 committed. One that is barely heard
could do that in every run.

| Option | Verdict |
|---|---|
| Relay an entry only with its order | Not built. Every bidder's order would cross the mesh, hop by hop. |
| The proposer sets the late bid to 0 | Not built. Two versions of one entry are a dispute, and look like a copy to the sender. |
| The proposer leaves the late sender out | Built (4f5050a), since stations already follow a smaller table. All 23 commit, whenever the sender falls silent. |

The price is that an order has half a run to reach the middle. With the run 15% longer, 1,024 bytes
were late in four of eight runs on a ladder of 200 and a canyon of 100 with a pass. The run now grows by
a share, and by the time that the room's frames take through the cut. On the ladder of 800:

| The share | 1,024 bytes from one end, four runs | Commits with all 800 sending |
|---|---|---|
| 25%, nobody left out | All carried, but only 736 commit one run | 484, 568, 282 |
| 25% | 1 carried, all commit | 746, 640, 4 |
| 40% (built, but 25% on apertures) | 3 carried, all commit | 800, 758, 772 |

Leaving a winner out promotes the next bid, whose order then has half a run to cross the whole mesh.
That is the likely cause of the 4, and is not mended.

## Wrong guesses

- I first dropped an order once its sender had committed the run that carried it. If that run is
  then skipped, the sender has been told `carried` and the fleet never hears. An order now stays
  until the sender has committed a later run that follows it.
- I expected the fault search to find the season's sum wrong. Its one failure in 300 seeds had rolled
  back all three disks of a fleet at once, where `sum` is not owed either.

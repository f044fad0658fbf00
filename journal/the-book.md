# The book

This replaces [what a run takes over](what-a-run-takes-over.md) and the archive of
[recovering from a lost disk](recovering-from-a-lost-disk.md). Their last commit is 49a1d5f.

## The problem

A quorum saved a run's table before it voted, but not what followed from it: the absent rovers' tallies, the states and the
log of orders. Only rovers that committed had those. The next run then had to wait for them or do without them, and it did both.

| Tried on 0.1.3 | Seen |
|---|---|
| One rover alone commits, and is then heard but deaf | None of the next 100 runs commits |
| It goes away instead | `season_sum` falls from 1000 to 100, and its site is given away |
| 2,900 orders, and then a rover misses a run | The log is too long to fetch, so that rover never commits again |
| The whole fleet restarts after few have committed | Commits take six runs to spread |

We had written that no rule avoids skipping a run "without making the next run wait for a station that may be dead". That was wrong. Paxos
does, and we had turned it down because a run that every client was told had aborted could then count. That is the smaller
harm: an abort only ever said that a station does not know, and the rovers that saved such a run now learn its result.

## What is saved

| Option | Verdict |
|---|---|
| The book after the algorithm has run | Not built. A user's algorithm would run in mid-air-time, where [its time shows](keeping-an-algorithm-off-the-air.md), and every vote would wait for it |
| The table, and the name of the book that it builds on | Not built. A voter that lacks that book holds nothing, and a chain of such tables has no bound |
| The motion: this run's rows with the states from before it | Built. The book that follows is saved with the outcome, or worked out at the next start |

A motion stands alone, so a relay with no disk can draft one and a wiped rover can commit one.

## One motion a run

If 421 rovers commit one motion and 379 save another, the next run may hear 42 and 379, and cannot tell which won.

| Option | Verdict |
|---|---|
| A quorum of 547, which always outnumbers a rival | Not built. A cut would stop the fleet once it took 254 rovers away, where now it takes 380 |
| The proposer of the last run proposes again, and entries name it | Not built for gossip. Its failure would cost a run, and 5% of stations fail. The fence can afford to name its root first |
| A first vote before the save | Built |

The first vote needs no disk, since a rover that restarts sits the vote out. It is the same ballot at an earlier stage, so it added no kind of frame. It
cost a fifth more air: the winding canyon of 800 went from 29.5 s to 35.3 s on apertures, with the two saves.

The first vote must name the motion and not the table. We first meant to lengthen the hash in each sender's bid, but two copies of a sender
would then only be told apart by 64 more bits in every row. With the motion's digest in the proposal, a follower that drafts something else just
fetches the rest. That one path also serves a rover that missed the last run, a proposer that lacked an order, and a fleet whose books were
made from differing archives by the upgrade.

## What a row holds

We planned for each row to list its last four sessions, with a count of the inputs from each, so that a receipt need note nothing. But a
motion carries every row, and has 44 bits for one. A session's name, run and count take about 32. So the row keeps a high-water run, as
before, and receipts keep their notes. The salt of a claim is only in the motion that grants it: a claimant that misses that run claims again.

What is left is three runs a row, and mostly they are the same in every row. With 5% of the rovers restarting in each run, they and the salts cost
8.5 bits a row, against the 4 that a class allows. Tallies of up to 28 bits leave room for that. For wider ones we first thought of a horizon, before which the book forgets all
claims. That makes a deaf rover with a good disk look like a displaced copy. A member's term can be moved up to its own last commit
instead, which excludes nobody, and makes the column constant. With 32-bit tallies that brought 4,752 bytes within 4,396, and cost no member.

## Across an epoch

We first meant to put the roster into the book, as Raft does. But 90 new rovers beside 10 old ones are a quorum with no book at all, and so with no roster to
honour. The old rosters come with the epoch instead. The book only notes the last epoch in which an entry has shown a commit, which frees later runs from
the rosters before it.

A new season cannot zero the rows, because a rover that is away would not know how much of its own total had been counted. A row stays as it was, and counts
as 0, until its rover has seen it and taken it off.

## What went wrong

- A rover with an order on its way asked for the whole motion too. That halved its requests, and an order of 512 bytes took 16 blocks to leave its sender, where it takes 10.
- We took a disk for old if its last entry was two runs behind its row. A good disk is that far behind after any long recovery, and its orders were given up. The ledger now notes the last run that it ended as the owner.
- We dropped the save at the start of a run, since nothing waits for it. A rover that restarted in every run then filled its ledger in 256 runs. It is back, for a claimant that has inputs.
- A term that had been moved up looked like a copy's claim to a disk from the middle of the run before: 4 of 300 seeds, with every motion forced short. Only a run that the disk saw end now shows a copy.

## Lending frames

Eight cases decided how many frames went to a blob. Three priorities do as well or better (13f53d2). Each figure is for a ladder of 400 under `one-speaker`, and three seeds, from the `catch_up` example.

| Frames in eight | All send orders: commits missed of 4,800, and orders carried | 185 return as 185 are cut off: commits missed of 645 |
|---|---|---|
| Eight cases, at eb22ddb | 68, and 44 | 98 |
| 6 for what the run needs, 2 to ask for it | 0, and 32 | 50 |
| 7 and 3 | 0, and 45 | 52 |

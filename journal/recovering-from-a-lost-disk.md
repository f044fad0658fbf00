# Recovering from a lost disk

[The book](the-book.md) has replaced the archive. The ledger stands.

A restarted station may have an old disk and cannot know. It must not enter a lower tally than a run has
counted, must not count an input twice, and should keep taking inputs meanwhile.

## Options

These were tried on paper against five histories, which are now the tests in `crates/search/tests/disks.rs`.

| Rule | Breaks on |
|---|---|
| Take the larger of the disk's and the mesh's tally | The disk says 10, the mesh 15, and a client adds 3. The larger of 13 and 15 loses the 3 |
| The same, refusing inputs until recovered | A cut-off minority saved 15, which no run counted. The station recovers at 10, adds 3, restarts and meets the 15. It also refuses for 20 minutes after any restart |
| Ask the neighbours | Only one station saw the quorum for 15, and it is away |
| Recovering stations do not vote | A fleet that restarts at once never recovers |
| Order entries by the run that they were made for, and keep later changes apart on disk | None of them |

The last won. Nothing compares values, so readings, which go down as well as up, need no second rule.
A change is in an entry exactly when its first run is at most the entry's stamp, which makes "add what the
mesh has not seen" a filter.

That equivalence needed three things that we did not see at first:

- An entry must wait for a write that is in flight across the run's start.
- After a failed write the disk may hold an input that was refused. The station enters nothing until a
  later write succeeds. Otherwise a retry would find the receipt, be acknowledged, and never count.
- A station that is isolated for months would keep a change for each run. Changes since the restart can be
  merged, because no stamp can fall between them.

## Wrong guesses

**Stamping the recovered value with the run of recovery.** The idea was to make it outrank a minority's
uncounted entry at once. But it is on one disk only, and it makes a stamp ambiguous: an entry for run 4 might
lack an input whose first run is 4. We dropped it. A lost input is now called lost only once a later run has
counted the station without it, when a quorum holds the later stamp.

**Becoming sound in memory.** A review found that a station could end its recovery, enter the next run while
the record of that recovery was still in flight, and crash. The loss that the record told of was then never
reported. It now enters nothing until that write is synced.

**An empty store means a new station.** It may as well be a wiped one, and a wipe before the first run
would drop an acknowledged input while the station stayed a member. The mark of a station that has never run
lives with its identity.

**That the last 4,096 keys are enough to tell a fate.** An input taken around a restart is known to have survived
only by its key. Under load a station forgot such keys, and then called counted inputs unknown. Keeping them in
the record of the recovery was [not enough either](telling-a-fate-after-a-flood.md).

**f = ⌊R/20⌋.** Under 20 rovers that tolerates no lost disk. It is rounded up.

## What it costs

Every restart excludes the station from one more run, even with a good disk. A counter in tamper-proof
storage would avoid that, but rovers have none.

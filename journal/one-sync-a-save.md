# One sync a save

## The problem

An SD card may take 250 ms for a sync. With every sync slowed by that much, twelve rovers of 0.1.3 aborted five runs of five,
with no alarm. A run made six syncs in a row: two for the keys, and two for each of two commits. On the fence a run has 500 ms
for each of its two saves.

The second sync of a commit was there so that a damaged last commit is not taken for a torn one
([the earlier entry](a-store-that-says-when-it-is-damaged.md)). Three more faults came from letting redb see the disk. After a
failed write it had to be opened again, which read the whole store twice in every block. On a read-only disk that failed, so saved
runs became unreadable. And a store that was deleted or replaced went on taking inputs through its open descriptor.

## Options

| Option | Syncs | Verdict |
|---|---|---|
| Two phases, and a guard on redb's flags (49a1d5f) | 2 | Replaced |
| One phase alone | 1 | A flipped bit in the last commit silently undoes it |
| A log of our own in front of redb | 1 | Not built: a second format, with its own replay and trimming |
| A count of commits in a file beside the store | 1 | It cannot tell damage from a backup that was put back |
| The count in the store's own first page, written after the sync | 1 | Built (ca04bc5) |

We had rejected the count before, and missed that it need only travel with the file. It is never ahead of what was synced, so it
needs no sync of its own and raises no false alarm. It also covers the flag that names the current commit, so the guard went.
What it gives up: after a power cut the count may be one behind, and damage to that last commit then reads as a torn write. Every
restart is treated as a possible rollback, so the receipt's fate is `lost`, not wrong.

redb now writes to memory, and the store repeats its steps on the file. A failed step stays in memory and is tried again, so redb
is never reopened, and readers keep a snapshot of the last synced commit. Each write opens the file by its name and compares the
first page, which catches `rm`, `mv` and `cp` alike. Comparing inodes would have missed `cp`.

## What we got wrong

We thought that a thread of their own took the keys out of the way. A card syncs one file at a time. With syncs serialised in the
test's shim, a trace of a fenced run showed three things in front of the motion's save:

| In the way | Fix (2d1c0ee) |
|---|---|
| The keys' two syncs at the run's start | A rover on the fence saves them after the deadline |
| redb's sync after it doubles its file. A small store shrinks and grows again: three of its first five runs | The file stays at twice redb's greatest length |
| A write at entry, if the rover had inputs | On the fence, only a recovering rover makes it |

A learned result, likewise, now rides with the next write. Saving the keys later widens one window: after a power cut during a run, a
clock that steps back into that same run is not known to be wrong.

## Measured

100 runs take exactly 200 syncs of the store, which a test holds. On the real clock, 12 rovers played 8 runs with serialised syncs,
once each, so there are 96 outcomes. The machine had a load of about 100 on 32 cores.

| Each sync | Inputs | `one-speaker`, reference radio | `cells`, 802.15.4 | Rovers that named their disk, on `one-speaker` |
|---|---|---|---|---|
| 250 ms | None; on `cells`, one a run | 96 committed | 96 | 0 |
| 450 ms | The same | 96 | 96 | 0 |
| 230 to 240 ms | Without a pause | 96 | 96 | 12 |
| 450 ms | Without a pause | 48 | Not played | 12 |
| 800 ms | None | 12 | 96, by the long roll call that follows the silence | 12 |

On `cells` with faster radios that machine could not keep the slots: with no delay at all, 12 of 60 outcomes committed on the
reference radio. So the margin there is not measured. A save may wait for a client's write, so a rover whose clients never pause
needs syncs of half of `save_ms`, and the alarm counts that wait.

On a fast disk the change shows little. In three alternating trials one client's acknowledgement took a median of 1.9, 7.8 and
8.0 ms before, and 3.9 to 4.0 ms after. With 64 clients both took 3,400 to 4,800 inputs a second.

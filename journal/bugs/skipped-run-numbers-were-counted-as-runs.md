# Skipped run numbers were counted as runs

**Found by** an independent test of a survey's work by the manual. After ten daily runs the period went back to 600 s, and run 1446 followed run 15. The export had 129 aborted rows and 1,301 with no record, and an order of 11 runs had the age 1,441. A rover that had missed runs 14 and 15 never learned them, nor the order that they carried, though its sender was told `delivered`.

**Cause.** An epoch's first run is numbered above those of every epoch that the fleet may be in, so numbers can be skipped. Much code took a difference of two numbers for a count of runs.

## The fix

`Numbering` holds the skipped numbers, and is the one way between a run's number and a `RunCount`. It now serves:

- the results that a rover keeps, loads and asks for, on a fence and in gossip;
- the runs that an event stream may yet report as learned;
- the ages of orders, the gaps of an export, and what `result` says of such a number.

A rover also saves no abort for a number below its epoch's first run, which mends the metric and the alarm.

The operator cannot sign which numbers are skipped, since not knowing the fleet's epoch is the reason for skipping. A station sees which numbers its own two calendars leave out. But it may have missed an epoch with a shorter period, in which the fleet played them, and it must then still ask for those results. So it takes a skip as sure only on one of three proofs:

| Proof | Why no run was played there |
|---|---|
| It holds a book of the epoch that it leaves, and the next has the next number | The fleet was in that epoch, and no other lies between |
| It holds the book of the period just before the new epoch | No other epoch had time to play |
| A committed run after the skip follows one before it | None committed between. The station may commit that run, or learn it |

Until then the numbers count as runs with no record. Results are kept by their count, so none is dropped while the proof is awaited. At first the absent rover asked for the oldest 255 of those numbers, and so never for the run that had the proof. A stretch that is too long for one ask is now split at the epoch's first run.

**Not built.** The book could list the skips, so that a new or wiped rover had them too. That lengthens every motion and needs a migration, and such a rover has no records from before the skip anyway.

**Cost.** One optional record in the store, and `skipped` in the status. Frames are as long as they were. An ask on a fence names a run by the difference of the numbers, which even a wiped rover can read, and by a count of runs only beyond 32,767. In gossip two neighbours that count ages differently waste frames, but a blob's check covers its run, so neither learns anything false.

**What still goes by number.** The lags in an entry and a claim, and an order's wait, saturate across a long skip, as they do after a long stop. The firmware erases saved results by number.

**Tests.** `tests/epochs/skips.rs` plays daily runs on real processes, with and without a fence, through a restart of every rover. With an erased epoch between, the absent rover needs the third proof.

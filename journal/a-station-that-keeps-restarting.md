# A station that keeps restarting

## The problem

A recovering station keeps its inputs in batches by first run, because a lost disk's entry may be stamped between any two.
It merged the batches of one start, but not those of two. We measured one station of four, cut off, with one restart
and five keyed inputs in each of 5,000 runs. Memory includes 197 kB for a full ring of keys.

| After 1,000 runs, and after 5,000 | Memory, kB | Ledger, bytes | Pages, kB | Inputs refused |
|---|---|---|---|---|
| One restart in all | 197, 197 | 89, 91 | 0 | 0 |
| One in each run, before | 286, 638 | 12,935, 64,936 | 46, 237 | 0 |
| Now, if it is up as each run starts | 197, 197 | 89, 91 | 0 | 0 |
| Now, if it is down as each run starts | 84, 84 | 3,262, 3,262 | 12, 12 | All after the first 256 runs' |

The ledger is part of every write, so its growth slowed every acknowledgement too.

## Options

| Option | Result |
|---|---|
| Merge the oldest batches | A stamp between them then either drops inputs that came after a rollback, or doubles those from before it |
| Go on with a batch if the station entered, flagged, the run in which it restarted | Built. No stamp can be from that run, or from any other of the batch |
| Refuse input at 256 batches, until the recovery | Built, for all other restarts. It takes 256 of them, each across the start of a run and each followed by an input, with no committed run in between |

The first of the two needs the flagged entry on the disk, so a recovering station now writes as it enters, like a sound
one. That write also ends the last restart's seam, which goes into an outcome and no longer fills pages: outcomes grew
from 121 to 316 bytes a run in the third row.

## What a restart under a flood keeps

A seam lists the ids of the disk's inputs for two first runs: 9.5 bytes each in a page, or about 21 in an outcome. We
found nothing there to free.

A client may ask at any later time whether a key was counted. The disk may be a backup from the middle of that run's
inputs, and then some keys with that first run were counted and others lost. No recovery shows otherwise: the lost ones
never reached the mesh, so its entry agrees with the disk either way. Only the list tells them apart.

| Option | Falls on |
|---|---|
| Drop the list after a recovery that found the disk whole | It calls a lost input counted, or a counted one `unknown` on a disk that was never lost |
| Drop it after so many runs | The same `unknown`, later |
| Shorter ids, or a filter | A false `counted` for one lost input in 2³² / n at 4 bytes, with n inputs listed. It halves the bytes and bounds nothing |
| [A token in the acknowledgement](telling-a-fate-after-a-flood.md) | It needs no list, but every client must change |

## A limit for each run

Nothing but the rate of inputs bounded a list. At 12,000 a second, a run of five minutes would fill 35 MB of pages, and a
restart would keep them. Since no list can be cut short, the station now refuses input as `busy` once the open list has
2²⁰ ids, until the next run starts. That is 10 MB, and 3,500 inputs a second over such a run. The count is the list's own
length, so it needs no new field and a restart does not reset it.

In 5,000 runs of 300 inputs, 50 restarts kept one page each, and other runs none. A flood and a restart then kept 4,096 pages.

# Three threads and one lock

## The problem

A station that stalls on a sync hands in a plan late, and the silence tells a post that it was writing:
at the guard slot, that is a commit. So nothing slow may stand between the radio and the node. But on
the virtual clock a run must equal the simulator's, where every write is done within its block. And
1,000 stations share one machine, where each is woken some 600 times a run.

## Options

| Option | Verdict |
|---|---|
| One thread, with plans asked for 2 s ahead | Not built. It is cheapest, but a sync can take longer than any lead, and the late frames come at once. |
| The radio's thread owns the node, and the others send it messages | Not built. Every status and every input would be work for the radio's thread, and on the virtual clock a stalled disk would take the API with it. |
| An async runtime | Not built. It moves the same question into a thread pool. |
| A thread each for radio, disk and API, around a mutex that is never held across IO | Built. |

The radio tells the station whether its clock waits. If it does, `advance` waits for the write under way
and one more. Waiting until the disk is idle would let busy clients stop the clock for ever. The log is
written by the API's thread, since a full pipe blocks too.

## Measured

100 stations on the real clock for three runs, with station 0 under stress and a load average of about
20 on 32 cores:

| Station 0 | Missed plans | Late frames of about 20,500 | Slowest frame |
|---|---|---|---|
| Left alone | 0 | 0 | 4.2 ms |
| 12,500 inputs and 1,700 statuses a second | 0 | 0 | 3.0 ms |
| Every `fdatasync` delayed by 3 s, with `strace` | 0 | 0 | 3.5 ms |

## What was wrong at first

- The first version asked the node for outcomes, and the node reads the store. So a client's read ran
  under the lock, and a slow disk could have delayed a plan after all. Reads now go past the node, which
  only says what may be shown. A test stalls a read and plays on; with the read put back under the lock
  it hangs.
- An outcome is synced at the guard slot and shown at the deadline. A station that restarted with no
  clock could not know that the deadline had passed, and called its last commit pending. A synced write
  at each deadline would cost two more syncs a run. A small unsynced note costs none, and losing it only
  brings back the wait.
- One request to a connection was meant as a first step. A request takes 0.11 ms that way, so keep-alive
  and its parser states were never added.

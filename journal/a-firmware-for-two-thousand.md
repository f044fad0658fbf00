# A firmware for two thousand rovers, which sleeps

**Problem.** Among 2,000 rovers the firmware needed 324 KiB of heap, and has 211. Its code filled 694 of 704 KiB, with reports and urgent messages still to come.
It never stopped its crystal, and left its debug port open.

## Flash

| Change | kB |
|---|---|
| `-Zlocation-detail=none`: 167 file names and every panic's place go | 24 |
| `--icf=all`: the linker folds equal functions, which are mostly generics | 10 |

They were built together, and the split is by section. A panic still gives its message. Keeping line numbers alone would have kept 14 of those kB, and was not built.

## Heap

The guess had been the comparing of timetables. That was 35 KiB at 800, and the rest was never traced, since a play among 2,000 takes three minutes and a build two.
So we recorded every call of `Host` that one rover got among 2,000 processes, and replayed those on a workstation with an allocator that keeps a backtrace for each large block. A replay takes 2 s.
Its figures are for 64 bits, so about 35 kB over the board's.

| What held it at the peak | kB | Now |
|---|---|---|
| A membership of 20 bytes for each id, three times over while a change was taken | 147 | `Memberships` holds runs of equal ones: a few dozen bytes. The stored bytes are the same |
| A list of every entrant's standing, which only orders read | 37 | An iterator |
| The proposal's bytes, kept until the deadline | 20 | A rover lets go of them once they are read |
| A copy of those, as the key of a cache that only the simulator has | 19 | Not made |
| Each id's place in the fence, in two fleets | 20 | Shared, and only from the first relay on: 2 |
| The members' ids beside the members | 4 | One list |

The replay's peak fell from 340 kB to 228 by the first, second, fourth and fifth, and to 208 by the others.

**That was not enough, and the replay could not show it.** The board then failed in the run that commits a change, asking for 28,638 bytes with more than that free.
The snapshot's record had grown by doubling to 32 KiB, and was then cloned for the write. Now it is encoded once, at its exact length, as it is written.
The daemon gains too: that work has left the radio's thread, and a snapshot that a newer one overtakes is never encoded.

Reading that number also showed a failure that no play was long enough to meet. The record has 14 bytes a rover in a fleet's first runs, and about 18 once run numbers pass 127 and tallies are real.
At 2,000 that is over the 32 KiB that `ekv` takes for one value, which is part of the flash's format. A longer value now has its rest under a second key, in the same transaction.

### The peak that the replay lacked

On the board, 800 rovers then took 98 KiB where they had taken 158. That slope gave about 160 for 2,000, and yet that play ran out of heap around a change.

**Three wrong guesses:** a heap in fragments, the board's own queues, and `Identity::take`, which builds the next fleet beside the present one.
So we asked the board. Its allocator walked the frame pointers for each block of 900 bytes or more, and printed those when one was refused. Of 204 kB only 92 were in such blocks, the refused one among them.
One was the list of squares in `Voices`, at a length that no stretch has.

A rover that no listener has invited does not know where it is. To open the delivery, it took the keys of every square of the fence: three expanded AES keys each, or 2.1 kB, which came to about 100 kB.
That happens after a restart in mid-run, or out of every cell, and only grows with the length of the fence. The replayed rover had been invited in every run.

| Change | Gain at 2,000 | Verdict |
|---|---|---|
| Derive each square's keys anew for every frame | All of it | Not built. A delivery can be all filler, and each such frame would cost the simulator every derivation |
| Stop at the first square that opens a frame | None before that frame | Not built, for the same reason |
| Keep each square's key, and expand it for a frame | From a failure to 171 KiB | Chosen. The rover opens the same frames, and the simulator's shared cache seldom expands one |
| A snapshot's columns have no room for the relays' rows | 7.3 kB in the replay | Chosen |
| The layout keeps no second copy of the relays' places | 7.3 kB in the replay | Chosen. With the last, the board takes **156 of 211 KiB** |

That play's numbers are small. A column takes the bytes that its largest number needs, and two snapshots are held, so a season's runs and tallies should add about 24 kB. That would still fit, with less than a fifth spare. It was not played.

### What stands before 10,000

The peak is now an algorithm's own input: 12 bytes a member for `Member` and 12 for its values, beside the old snapshot and the new at 8 to 12 each. That is 450 kB for 10,000.
Only a rover that opens the proposal row by row, and saves no table, would fit. `Algorithm::evaluate` takes a slice, so that would break every custom algorithm.

## Sleep

The fast crystal, its timer and the serial line draw about 1.6 mA together by the data sheet, and the radio is on for under 1% of the time.

| Option | Verdict |
|---|---|
| Forget the time, and find the pulse again before each run | Not built. It believes the first line after that, and it cannot find the pulse under hum. Both are rare today, and would then come every run |
| Wake by the slow crystal, and take the second from it | Not built. After ten minutes that is 30 ms out, which holds three edges of hum |
| Go on counting pulses, dated by the slow crystal | Chosen. A pulse is then taken within 162 µs, not 3 |

A wider window could take hum for the pulse. So two edges in one window lose the time, and after waking it takes three pulses to have the time in a run: one for the phase, one for the drift, and one within 3 µs.
A save halts the processor, and only the timer dates a pulse without it, so a client's line wakes the crystal first.

The serial line stays on unless the client says `sleep`, since an input would otherwise wait a period for its answer. A pin for that was considered, and a line needs no wire.

The first play lost the time after a long save. The emulator's slow counter had missed the instructions since the processor last stopped, as its timer once did.
A later play lost it again, which looked like chance. When a line comes with its pulse, the line's interrupt is served first. The slow counter could then read just under a second since the last pulse, so the line seemed a second out, and was doubted.
A line now takes any waiting pulse first. That had also been why the mishap `no_time` needed 4 s, and it has its 2 s again.

## The debug port

It is locked at the first start, so loading new firmware erases the rover's data. The fleet holds all that a run has counted, and `fleet replace` already covers new hardware.
A line that unlocks it was rejected: a thief has the serial line too.

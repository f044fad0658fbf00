# A note of used slots

## The problem

A running station is silent when its clock steps back. One that was down during the step knew only the run of
its keys and the time of its store's last write, and sealed new frames in the slots after those. The cipher
tolerates that, but a (key, run, slot) is meant to be used once.

The cure must not make a plan wait for the disk on the real clock, since a slow disk would then show on the air.

## Options

| | For | Against |
|---|---|---|
| Sit out the run after every restart | No file | Every killed relay is gone for the rest of its run, and ladders already miss their progress |
| Sync a mark before each block is played | Holds through a power cut | A synced overwrite took 279 µs at the median and 8.3 ms at worst, on ext4 in a virtual machine. A stalled disk silences the station |
| Seal a frame only once its slot's mark is written, and send filler until then | The air is unchanged, and a stalled note reuses nothing | A station with a slow or full disk stops relaying. We promise that it goes on |
| **An unsynced note that names the kernel's boot** | An overwrite took 9 µs at the median and 115 µs at worst. A kill costs two blocks of filler | A reboot costs the rest of the run |

The note won because its cost falls where it is least. The kernel keeps an unsynced write when a process dies,
and a new boot id says when it may not have. A rebooted station had no vote in the run under way anyway, so it
recovers in the next run and is a member in the one after, as after a kill.

The note lies beside the keys, since a store may be wiped or rolled back. On the real clock it has a thread of
its own and runs a block ahead.

Only a first start or a change of epoch may lack a note. We first inferred "unused" from the keys, but they look
the same before and during run 0. A note that lags the keys is distrusted too, whatever boot it names.

## The virtual clock

It plays a run in seconds, so writes count. CPU seconds for `cluster` on two runs of a canyon of 1,000, on a busy
32-core machine, six times with the three programs side by side:

| The note is written | Mean (range) |
|---|---|
| Never | 47.3 (44.1 to 51.2) |
| For each block | 51.6 (48.6 to 54.2) |
| **For each 1/32 of a run** | 49.0 (44.3 to 51.7) |

Two sets of three alternating plays put the last row 2% and 11% above the first, and all twelve pairs 4.8%. In a
profile the note's code and every `pwrite`, the store's too, come to about 3%. A hold gives back the unused part
of a claim, so a restart at a hold sends no filler and still matches the simulator.

## Controls

Each of these twelve changes fails or hangs a test in `used_slots.rs`: ignore the noted time, the silence, the
claim, the boot id or the checksum; keep a note whose write failed; trust a missing note, or a lagging one; write
on the radio's thread; sit out two runs; give back sealed slots at a hold; forget them on retuning.

## What is left

- A whole old folder under an old clock cannot be closed
  on the station. A stalled note and unsynced keys could be, by the third option, at its price.
- A station that reboots between its first start and run 0 sits that run out, and so recovers a run later.
- The channel lists a station that sits out as attached. A checker that takes relays from that list owes progress
  through a station that relays nothing, which is stricter than the promise.
- The tests play a power cut by changing the note's boot id. None reboots a kernel.

# Keys and epochs on disk

## Erasing the last run's keys

The keys move forward at every run, and the old ones must be gone from the disk. A power cut must never
leave a station with none.

| Option | One save, three runs of 300 | Verdict |
|---|---|---|
| In the store | | A copy-on-write tree keeps old pages, and the store is the part that gets backed up. |
| A new file renamed over the old, which is then zeroed | 1.14 to 1.27 ms | It needs a free block, and a cut before the zeroing leaves the old keys in a freed one. |
| Two checksummed copies, overwritten in turn | 0.29 to 0.32 ms | Built. |

The times are of the system calls alone. The checksum is keyed with a hash of the rest of the identity,
so an edited class or id is refused, where it would have put a station out of step on the air.

The first `provision` ended with one `syncfs`. On a disk shared with compilers that took nearly two
minutes for 30 stations. Syncing only its own files, from 32 threads, takes 0.43 s for 1,000.

## Changing the epoch

| Option | Verdict |
|---|---|
| Send the new keys over the mesh | A captured rover hears them, unless each station has a key of its own. It also needs a mesh that still works, and the case that matters is one with half its rovers gone. |
| Stop each station, swap its identity, start it | Visiting 800 rovers takes days. All that time two schedules share the air, and half way neither has a quorum. |
| Install the next epoch beside the current one, and change at an agreed run | Built. |

To the protocol the changeover is a restart of the whole fleet, which it already survives. That costs
one run with no members, and needs no new rule about quorums. With 100 processes on the real clock, the
posts heard 5,689, 5,710 and 5,739 frames in the runs before, at and after a changeover, and the sum
came through.

Three things were missed at first:

- A station that slept through the changeover asked the channel for the old fleet, was refused, and so
  never learned the time that would have told it to change. It now listens under the next epoch too.
- An epoch with shorter runs began at a lower slot number than the store's last write. The station took
  that for a clock stepping back, and lost a run.
- Each epoch drew a new secret for the planned places, as it does for the keys. But that secret hides
  the mesh only while it stays the same: posts that hear several can average them away. The operator
  now keeps it. A captured rover knows it, but knows the places too.

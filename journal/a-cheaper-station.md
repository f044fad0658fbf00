# A cheaper station

The aims were half of the demo's CPU and wall time, and 11,100 stations as processes on one machine. **Both are missed.** The demo takes 22% less of each, and 6,716 stations have played, where about 4,000 fitted.
[The table](where-the-time-goes.md) showed where to look: the frames were a quarter of the time, and starts, holds and one shared disk the rest.

## Beside 0.14.0

Release builds took turns on 32 idle cores, with a new seed for each pair. The last change below came after this.

| Seeds 7702, 7703, 7704 | c9ba2492 | Now |
|---|---|---|
| `demo`, seconds | 11.1, 10.9, 10.5 | 8.5, 8.5, 8.0 |
| Its CPU | 79, 73, 76 | 61, 58, 56 |
| `demo --out` on ext4, seconds | 10.3, 10.1, 9.7 | 10.2, 9.9, 10.0 |
| Its CPU | 81, 74, 75 | 71, 64, 68 |
| `submit --key`, the mean of 200 in ms | 5.7, 4.8, 6.1 | 6.4, 4.7, 5.1 |
| A station's threads on the virtual clock | 7 | 4 |

The pair that warmed the machine up took 17.8 and 8.7 s, and on ext4 11.7 and 10.4.
**All the gain in wall time is from leaving the disk,** which only a demo that keeps nothing does. It is no gain for a station in the field.

## Each change

Each was switched off alone, twice, on a slower and unsteady machine. With all on, the demo took 95 and 103 s of CPU there. Differences under 5 s are within its noise.

| Change | CPU without it | Kept |
|---|---|---|
| The folders are in `/dev/shm` | 133, once | Yes |
| No memory is locked for keys from a seed. All processes gave their locked pages back at once, behind one lock of the kernel's | 111, 110 | Yes |
| A class's last timetable is remembered. A start fitted it several times over | 108, 106 | Yes |
| A launched station lays out only its own options | 106, 108 | No: a special case for a gain within the noise |
| The protocol's and the epoch's threads start at a real clock's first reading, and the log's only while lines wait | Not alone | Yes, for the process ids |
| The virtual clock audits debts every 12 ms, not 2 | Not alone. The audit was about 3% of the event loop | Yes |

| Also tried | CPU | Seconds, against 12.8 and 14.8 | Kept |
|---|---|---|---|
| Senders that do not spin | 102, 99 | 14.8, 14.2 | Yes: no worse, and less code |
| Two senders, not four | 105, 101 | 15.1, 14.5 | No |
| `--cores 32` | 116, 109 | 13.6, 13.7 | No |
| One arena for `malloc`, which we expected to save pages | 140, 144 | 17.5, 17.7 | No |

## Pushing it

`demo --stations 5000 --runs 2 --cores 32 --load 500` has 1,716 relays. It **ran out of 64 GiB as it started.** Each relay sorted every path from every station to every listener, about 30 MB, and all did so at once.
A relay now keeps only the paths that an answer may reach, and passes over pairs of listeners too far apart to jam. A simulated run's tap and history are the same, byte for byte.

The same command then passed `check`, in the dev profile: 38 s to start, 25 and 21 s a run, 30 GB with the folders, and 27,293 threads. All 9,500 commits that were owed came, and 30,104 inputs were acknowledged.

## Why `submit` is slower than it was

Over the socket it takes 1.5 ms, with the station's two syncs. The command adds the start of a 32 MB program, two requests for the status, and a third sync, for its note of the key. None of those was removed.
`clap` can put off laying out the other commands, but each command's help would then take its summary from its options' type.

## What stands in the way

| Cost | Measured | What would remove it |
|---|---|---|
| A station's start and API thread | 43 of 126 s of CPU in one profile of a cold machine. A third of that is first touches of pages, 632 kB of them for relocations | Forking stations from one warm process. A restart would then be no real start |
| Each relay gives out the whole fence's slots | 7 of those 43 s, before the last change. It grows with the square of the fence | A configuration that states them |
| Waking a station for each question | 265,000 times. The stations' socket calls took 9 s, and the channel's 9 | Fewer questions: a hold wakes every station, and each contest asks every rover for a plan |
| The channel's one event loop | 50 to 90% busy while frames move, with 7 cores at work | Shards inside one `cluster` |
| Laying the fence | 1.5 to 2.5 s, on one core | The placer |
| Process ids | The kernel's default of 32,768 holds 8,000 stations of four threads. At 4.5 MB each, 11,100 would fit in memory | A larger `kernel.pid_max`, which was not tried, or two threads |

Two threads would need the saves and the erasing of keys on threads that come and go. All rovers save at the same moment, so the peak would stay, and a real station would gain a way to fail. It was not built then: see [two threads](two-threads-and-fewer-wakes.md).
The virtual clock still waits for each station's saves, so that a run equals the simulator's.

## Its code, after the console and the vote

The program grew from 31 to 35 MB of code, and a station passed its 15.5 MiB. Its memory is mostly code, since the kernel maps the pages round each one that is used.
These are the peaks of one of four stations after three runs, once each. The test of 1,000 runs read 16,488 KiB for the first row, and 15,352 for the last.

| Build | KiB | Price |
|---|---|---|
| As it was | 17,108 | |
| One codegen unit for the program, the client and the radio, with `clap` and the converter built for size | 16,344 | A slower build |
| The program's own crate for size too | 15,780 | Its level governs the whole link, and a simulated run took 10 to 35% more CPU. Dropped |
| The station's crate for size instead | Not read | `demo` took 30 to 33 s of user time against 27 to 29, on a busy machine and with other changes between |

Ordering the functions at the link would probably save far more, and cost nothing. It was not tried.

# Two threads, and fewer wakes

[A cheaper station](a-cheaper-station.md) left four aims short: 11,100 stations on one machine, half of the demo, half of a simulated run, and a `plan` that had gone from 6.5 s to 27.
`perf` showed one cause for the first and for `plan`. For the other two it showed none: no function has over 6% of either.

## Two threads

The kernel's 32,768 process ids hold 11,100 stations only if each has under three threads. A station had four on the virtual clock: the API, the radio, the saves and the keys.

| Option | Why not |
|---|---|
| The API and the radio share a thread | That radio waits for the disk, so every answer would |
| Saves and keys get threads that come and go | All rovers save in the same slot, so the peak stays |
| The radio's thread does all disk work | A client's save that stalls would stall every question about the time |
| **The radio's thread does the disk work that it makes. A client's gets a thread while it lasts** | Kept |

The virtual clock already waited for each save, so that a run equals the simulator's. Doing the save is the same wait without a wake. It now waits for the keys to be erased too, which it did not.
A real clock's first reading starts a thread for each job, and those stay. So a station in the field is as it was, with six threads, and no plan of its waits for a disk.

One cost was not foreseen. Two threads now take turns at the store, each with its own arena of `malloc`, and a station's private memory rose by 128 KiB between runs 500 and 1,000, in two steps. With one arena it stays within the test's 32.

## Fewer wakes

The launcher holds the clock at each fault, some 25 times a run, and the channel woke every station to confirm each hold. Only those that are about to be struck or asked need to. The others learn the time
with their next question, as they do when nothing is held. The tests that compare processes with the simulator, frame by frame, still pass.

## A simulated run

It is bound by cache misses, since a thousand stations' states do not fit in a core's cache. `malloc` and `free` showed as a fifth, and we expected a better allocator to win that. It won about half, because they are where cold memory is first touched.

Each change leaves the frames as they were. The shares are of the profile before it, for 800 rovers and for 10,000.

| Change | It took |
|---|---|
| Stations that hold the same rows encode, decode and adopt them once | 3%; 9% |
| Settling reads only the columns that it needs | 1%; 4% |
| A list of rows is parsed once for all its hearers | 4%; 6% |
| A relay tightens only the bounds of rows that have moved | 1%; 5% |
| A proposal is read as bytes, and solved in place | 2%; 5% |
| Plans are packed in one pass and reuse their memory, and a rover makes none for a block that it sleeps through | About 10%; 5% |
| `simulate` keeps its heap between runs | 0; 3% |

| Also tried, by `LD_PRELOAD` or a tunable, on a busy machine | CPU | Kept |
|---|---|---|
| mimalloc | 5 to 17% less | No. It would be every station's too, whose memory is held to 16 MiB and searched for keys |
| Huge pages for the heap | 0 to 18% less | No. Only the environment can ask glibc for them |
| No fast bins | 6% more | No |

Running the algorithm once for all rovers would save 4% more at 10,000. It was not done, since each station should run it.

## `plan`

| Cause | Share | Change |
|---|---|---|
| Seven simulated runs: three for commits, and four for energy | 44% | A fleet of over 550 stations meters two. A mean over 800 rovers needs no more |
| The same fence was tried again for each radio, ten times in all | 23% | Four are different, and a process remembers them |
| Each of a trial's roll calls tested every crossing of a cell's covers | 24%, partly the same | The crossings are sorted by their covers, so most are never looked at. A trial goes cell by cell, on all cores |

The fences are the same, relay for relay.

One test took 520 s. It plans 60 rovers with a range of 40 m, only to see that they commit nothing. `plan` priced a fence for them unasked, on 500 squares of that range, and simulated four runs of it.
Nearly half went to one function, in which a relay searched a neighbour's links once for each of them. That is now one pass, and a fence is priced unasked only if the floor has at most 200 such squares, or one for each rover. That plan took 252 s on a busy machine, and now takes 0.1.

## Beside 0.14.0

`benches/commands` played release builds in turn on 32 idle cores, with a new seed for each pair. **The runs are about halved, and the demo nearly.** Much of that is not these changes:
the fence has 88 fewer relays, and a run a third less air. No change was timed alone, so the shares above are what each could gain at most.

| Seeds 9301, 9302, 9303 | c9ba2492 | a025582b | Ratio | Asked |
|---|---|---|---|---|
| CPU of four simulated runs of 800, seconds | 6.7, 6.2, 6.3 | 3.2, 3.7, 2.8 | 0.49, 0.60, 0.45 | 0.5 |
| Of two runs of 10,000, on four threads | 120, 121, 114 | 58, 62, 62 | 0.49, 0.52, 0.54 | 0.5 |
| `demo`, seconds | 11.3, 11.3, 11.3 | 6.3, 6.5, 5.7 | 0.56, 0.58, 0.50 | 0.5 |
| Its CPU | 80, 84, 86 | 43, 42, 38 | 0.54, 0.50, 0.44 | 0.5 |
| `plan`, seconds | 6.5, 7.4, 7.5 | 3.0, 2.6, 3.0 | 0.46, 0.35, 0.40 | 2 s |
| Its CPU | 21, 22, 22 | 23, 19, 25 | 1.09, 0.85, 1.12 | |
| `submit --key`, the mean of 1,000 in ms | 5.6, 6.8, 5.4 | 5.6, 6.5, 5.1 | 1.00, 0.95, 0.95 | 4.4 ms |

On another such machine, `demo` of the first census, 59a51f1, took 33.8, 32.8 and 32.7 s, with 248 to 250 s of CPU. That of a1ff3ac8 took 5.9, 5.8 and 5.8 s, with 39 s each time.

A client and a station now lay out only their own options. That took about a tenth off the CPU of `submit`, and little of its time.

## Again, after the last changes

The timetable then gained contests, and the placer may search again. So 10e4b8e7's `benches/commands` played both release builds in turn, on 32 idle cores and new seeds, with no warm-up. No run is left out.
**Of the commands' costs, only the run of 800 meets its aim by the median.**

| Seeds 77411, 77412, 77413 | c9ba2492 | 10e4b8e7 | Ratio | Asked |
|---|---|---|---|---|
| CPU of four simulated runs of 800, seconds | 5.9, 6.3, 5.6 | 2.7, 3.0, 2.9 | 0.46, 0.48, 0.52 | 0.5 |
| Of two runs of 10,000, on four threads | 149, 127, 125 | 79, 70, 61 | 0.53, 0.55, 0.49 | 0.5 |
| Their air, seconds | 3.57, 3.68, 3.84 | 2.71, 2.73, 2.71 | 0.76, 0.74, 0.71 | 2.5 s |
| Their relays | 1,383, 1,380, 1,384 | 979, 981, 986 | 0.71 | 1,100 |
| `demo`, seconds | 10.5, 13.7, 11.1 | 6.8, 6.3, 6.7 | 0.64, 0.46, 0.60 | 0.5 |
| Its CPU | 77, 92, 84 | 46, 44, 43 | 0.59, 0.47, 0.51 | 0.5 |
| `plan`, seconds | 7.0, 8.4, 6.8 | 3.2, 2.6, 2.3 | 0.45, 0.30, 0.34 | 2 s |
| Its CPU | 23, 23, 21 | 24, 12, 11 | 1.05, 0.54, 0.51 | |
| `submit --key`, the mean of 1,000 in ms | 5.3, 5.1, 5.6 | 6.9, 4.9, 5.1 | 1.30, 0.95, 0.91 | 4.4 ms |

| Seeds 77414, 77415, 77416, on another such machine | 59a51f1 | 10e4b8e7 | Ratio |
|---|---|---|---|
| `demo`, seconds | 35.6, 32.8, 33.0 | 6.9, 6.2, 6.0 | 0.19, 0.19, 0.18 |
| Its CPU | 256, 248, 238 | 46, 43, 40 | 0.18, 0.17, 0.17 |

`check` passed all 12 simulations and all 12 demos. Every `plan` and `submit` exited with 0, and their output was not judged.

The machine's cores waited 7 s for their host in 10e4b8e7's first round, and 8 s in c9ba2492's second. In the other rounds they waited 2.2 s at most.
That may account for the `submit` of 6.9 ms, and for the only ratios of `demo` under a half. Why `plan` took twice the CPU on the first seed was not traced.

## Pushing it

`benches/full-size one 9403 10150 8` played **11,193 stations as processes** at a1ff3ac8, on 32 cores with their folders in memory: 181 s, 3,069 s of CPU and 55 GiB. A run with everyone on took 25 to 27 s.
An earlier try, on ext4 and a host that withheld half of its cores, got through three runs in 390 s.

**The machine's threads peaked at 32,282 of 32,768.** Two each are 22,386. The rest are probably the algorithm's, since every rover starts one at the same slot. A rover that is refused one does that work itself, but another program may be refused too.

## What stands in the way

| Figure | Its floor | Between them |
|---|---|---|
| A simulated run of 800: 0.8 s | About 0.05 s, which is the ciphers' share | 39% is each station's clock and plan in each block, with its state cold. A sleeping rover could be skipped, but the channel would not skip it |
| Of 10,000: 30 s | About 1 s, likewise | Each rover solves, holds and settles the whole proposal, which grows with the square of the fleet |
| `demo`: 39 s of CPU | 3.6 s | 1,000 starts, 124,000 wakes with cold caches, and FF1 on 800 rows at each of 800 rovers |
| Its 5.8 s | 0.11 s | A second for the fence's search, whose every move depends on the last. Each restart also stops the clock until that process is up |
| `plan`: 22 s of CPU | Not worked out | Five runs, four trials and a second fence. It took 18 s before the crossings changed, and what added to that was not traced |
| `submit`: 5.6 ms | Three syncs in a row | The station's two, and the client's note of the key. Only the note could go, and exactly-once needs it |

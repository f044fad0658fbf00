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
Nearly half went to one function, in which a relay searched a neighbour's links once for each of them. That is now one pass, and a fence is priced unasked only if the floor has at most 200 such squares, or one for each rover.

# Where the time goes

`benches/where` plays the main job and prints the tables below. Run it again after each big change.

The job is `demo --load 200`: three runs of 800 rovers and their fence, as real processes on the virtual clock, with their folders on ext4. Rovers drive anywhere, and 5% of all stations are killed or stopped in each run.
Clients add heavy-tailed amounts, far more often at some rovers than at others. `check` judges every answer. The machine is an idle AMD EPYC virtual machine with 32 cores and 64 GiB.

## How it is measured

| Column | Method |
|---|---|
| Half, 90%, last | The channel notes the time of every answer. A station has finished a block at its last answer in it. The times count from the end of the block before, and are summed over a phase's blocks and the three runs |
| Cores | `perf` samples all cores until the 90%. The stations' samples are sending if the stack has a socket call or a wake, disk if it has ext4, and otherwise computing. The others are the channel's, the launcher's and the kernel's own |
| Stations | Looks at random stations in `/proc`, until the 90%: running or ready to, waiting for the disk, or asleep. One that is asleep waits for the channel's next question |
| The last was | By share of the time from the 90% to the last. It was slow if its last answer took over half of that, and otherwise the question came late |
| Air | That of one run, by the timetable. Its floor here is the most frames that one radio sent and heard in each block, times the slot: no schedule carries the same frames in less |

**The limit** is the work that the machine cannot be spared, spread over all its cores. That is the CPU of `simulate` on the same scenario, a bare round trip through a pipe for each wake of a station, and a bare start for each process.
It leaves out that frames wait for each other, so it is far too low for the wall time, and fair for the CPU.

## Before the stand-in's changes of 0.15.0

Seed 31, with 1,077 stations: **17.3 s and 133 s of CPU, against a limit of 0.36 s and 11.4 s.** That is 8.5 s to simulate it, 265,986 round trips of 6.1 µs, and 1.1 ms a start.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was | Air, ms | Its floor |
|---|---|---|---|---|---|---|---|---|---|
| Laying the fence, provisioning | 2.52 |  |  |  | 0.0, 0.0, 0.0, 2.5 |  |  |  |  |
| Starting | 3.07 | 1.33 | 2.50 | 2.87 | 8.3, 0.1, 3.8, 1.9 | 13%, 3%, 84% | a new process 100% |  |  |
| Saves | 1.07 | 0.84 | 0.99 | 1.01 | 1.9, 0.4, 3.4, 0.7 | 7%, 75%, 19% | a rover slow to answer 100% |  |  |
| Holds for faults | 4.60 | 1.91 | 2.65 | 4.40 | 4.0, 0.7, 2.6, 1.4 | 16%, 37%, 47% | a new process 92% |  |  |
| Roll calls, orders | 0.85 | 0.66 | 0.80 | 0.85 | 3.0, 0.8, 0.1, 2.7 | 1%, 0%, 99% | a relay waiting for others 57%; a relay slow to answer 39% | 111 | 49 |
| Contests, echoes | 1.16 | 0.85 | 1.10 | 1.16 | 3.4, 1.6, 0.1, 2.7 | 4%, 0%, 96% | a rover slow to answer 59%; a relay slow to answer 24% | 444 | 41 |
| Gather | 1.01 | 0.91 | 0.98 | 1.01 | 3.6, 0.9, 0.1, 3.4 | 1%, 0%, 99% | a relay waiting for others 70%; a relay slow to answer 30% | 335 | 259 |
| Spread | 0.71 | 0.63 | 0.66 | 0.70 | 2.5, 0.9, 0.1, 2.8 | 1%, 0%, 99% | a relay waiting for others 95% | 197 | 197 |
| Vote, beacon | 0.58 | 0.47 | 0.54 | 0.58 | 3.1, 1.1, 0.1, 3.1 | 1%, 0%, 99% | a relay waiting for others 89%; a relay slow to answer 11% | 203 | 112 |
| Deadline, questions, inputs | 0.70 | 0.04 | 0.06 | 0.12 | 6.9, 3.2, 2.4, 1.2 | 53%, 0%, 47% | a relay slow to answer 83%; a rover slow to answer 17% |  |  |
| Last deadline, stopping, `check` | 1.01 |  |  |  | 9.8, 0.3, 0.1, 1.5 | 56%, 1%, 43% |  |  |  |

One client then made 2,000 of each request, over the socket, at the rovers of a calm fleet of the same size.

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 1.69 | 2.88 |
| `result`, between runs | 0.30 | 0.69 |
| `submit`, while runs race | 2.55 | 7.46 |
| `result`, while runs race | 0.33 | 0.76 |

**The frames are a quarter of the time.** The rest is starting 1,077 processes on one disk, holding the clock some 70 times while a struck station starts again, and the saves. The only long tail is in those holds.
While frames move, 99% of the stations sleep and 7 of 32 cores work: each frame waits for those that its speaker heard, and one thread of the channel passes them all on.

## What the field pays

A run has 1,290 ms of air, and its own frames need at least 658. A model that sends each thing once, with no loss and no failure but with tags and slot overheads, needs far fewer frames.

| ms | Roll calls, orders | Contests, echoes | Gather | Spread | Vote, beacon | All |
|---|---|---|---|---|---|---|
| Air | 111 | 444 | 335 | 197 | 203 | 1,290 |
| The busiest radio | 49 | 41 | 259 | 197 | 112 | 658 |
| That model | 9 | 8 | 29 | 29 | 6 | 81 |

So the contests are mostly empty slots, and the gather and the spread mostly repeats.

## After them

The same seed, on another machine of that kind: **11.8 s and 86 s of CPU, against 0.24 s and 7.7 s.** That machine simulated it in 5.1 s, not 8.5, so most of the difference is the machine's.
[The gain is a fifth](a-cheaper-station.md), and on a disk it is in CPU alone. The air is the same.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was |
|---|---|---|---|---|---|---|---|
| Laying the fence, provisioning | 1.80 |  |  |  | 0.0, 0.0, 0.0, 2.2 |  |  |
| Starting | 1.66 | 0.67 | 1.28 | 1.51 | 11.5, 0.1, 1.6, 0.8 | 18%, 8%, 74% | a new process 100% |
| Saves | 0.73 | 0.58 | 0.67 | 0.69 | 1.8, 0.4, 3.4, 0.8 | 6%, 78%, 16% | a rover slow to answer 100% |
| Holds for faults | 3.04 | 1.51 | 2.04 | 2.89 | 4.4, 0.8, 2.2, 1.2 | 20%, 34%, 46% | a new process 91% |
| Roll calls, orders | 0.78 | 0.61 | 0.74 | 0.78 | 2.9, 0.8, 0.1, 1.7 | 1%, 0%, 99% | a relay waiting for others 53%; a relay slow to answer 45% |
| Contests, echoes | 0.82 | 0.59 | 0.77 | 0.82 | 4.1, 1.9, 0.1, 2.5 | 4%, 0%, 96% | a rover slow to answer 64%; a relay slow to answer 21% |
| Gather | 0.81 | 0.74 | 0.78 | 0.81 | 4.6, 1.1, 0.1, 1.9 | 1%, 0%, 99% | a relay waiting for others 74%; a relay slow to answer 26% |
| Spread | 0.61 | 0.56 | 0.58 | 0.61 | 2.2, 0.8, 0.1, 2.2 | 1%, 0%, 99% | a relay waiting for others 86%; a relay slow to answer 14% |
| Vote, beacon | 0.48 | 0.39 | 0.44 | 0.48 | 3.9, 1.0, 0.1, 2.1 | 2%, 0%, 98% | a relay waiting for others 86%; a relay slow to answer 14% |
| Deadline, questions, inputs | 0.55 | 0.02 | 0.05 | 0.09 | 8.9, 2.2, 1.1, 1.2 | 69%, 0%, 31% | a rover slow to answer 51%; a relay slow to answer 49% |
| Last deadline, stopping, `check` | 0.49 |  |  |  | 5.9, 0.5, 0.3, 2.8 | 28%, 0%, 71% |  |

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 1.45 | 2.47 |
| `result`, between runs | 0.26 | 0.52 |
| `submit`, while runs race | 2.16 | 6.95 |
| `result`, while runs race | 0.29 | 0.80 |

A save that a hold's block begins counts as that hold's, which is why stations wait for the disk there.

## With relays that vote, on the thinner fence

The same seed at d83ee927, with 994 stations, on a third machine of that kind: **9.2 s and 60 s of CPU, against a limit of 0.17 s and 5.3 s.** That is 3.2 s to simulate it, 213,390 round trips of 6.5 µs, and 0.7 ms a start.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was | Air, ms | Its floor |
|---|---|---|---|---|---|---|---|---|---|
| Laying the fence, provisioning | 1.54 |  |  |  | 0.0, 0.0, 0.0, 1.4 |  |  |  |  |
| Starting | 1.72 | 1.48 | 1.53 | 1.56 | 6.0, 0.1, 2.9, 0.6 | 7%, 85%, 7% | a new process 100% |  |  |
| Saves | 0.60 | 0.53 | 0.56 | 0.57 | 2.1, 0.4, 4.4, 0.5 | 7%, 82%, 10% | a rover slow to answer 100% |  |  |
| Holds for faults | 1.91 | 0.90 | 1.20 | 1.79 | 7.0, 1.0, 1.6, 1.2 | 24%, 27%, 49% | a new process 83% |  |  |
| Roll calls, orders | 0.49 | 0.39 | 0.47 | 0.49 | 2.6, 0.7, 0.0, 1.4 | 1%, 0%, 99% | a relay slow to answer 74%; a relay waiting for others 24% | 104 | 36 |
| Contests, echoes | 0.66 | 0.47 | 0.62 | 0.66 | 4.5, 1.7, 0.1, 2.3 | 5%, 0%, 95% | a rover slow to answer 58%; a relay waiting for others 23% | 639 | 43 |
| Gather | 0.62 | 0.58 | 0.60 | 0.62 | 3.3, 0.8, 0.1, 1.1 | 1%, 0%, 99% | a relay waiting for others 78%; a relay slow to answer 22% | 298 | 206 |
| Voters' entries | 0.07 | 0.07 | 0.07 | 0.07 | 2.3, 1.1, 0.1, 1.1 | 1%, 0%, 99% | a relay slow to answer 100% | 21 | 18 |
| Spread | 0.40 | 0.35 | 0.36 | 0.39 | 2.8, 1.2, 0.1, 1.9 | 1%, 0%, 99% | a relay waiting for others 88%; a relay slow to answer 12% | 212 | 212 |
| Vote, beacon | 0.28 | 0.23 | 0.26 | 0.28 | 2.0, 0.9, 0.1, 1.4 | 0%, 0%, 100% | a relay slow to answer 77%; a relay waiting for others 23% | 100 | 85 |
| Deadline, questions, inputs | 0.43 | 0.03 | 0.06 | 0.08 | 10.2, 2.2, 0.8, 1.0 | 58%, 1%, 42% | a rover slow to answer 100% |  |  |
| Last deadline, stopping, `check` | 0.45 |  |  |  | 6.2, 0.4, 0.1, 1.8 | 19%, 0%, 80% |  |  |  |

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 1.05 | 1.76 |
| `result`, between runs | 0.19 | 0.59 |
| `submit`, while runs race | 1.06 | 4.60 |
| `result`, while runs race | 0.18 | 0.49 |

The tables are from three machines, so they measure no gain. Plain `demo` took turns with c9ba2492 on this one, three times each: 6.3 to 6.7 s against 10.9 to 11.6, and 43 to 47 s of CPU against 80 to 85.
It now has 88 fewer relays, and keeps its folders in memory.

**The contests are nearly half of the air, and the busiest radio needs a fifteenth of their slots.** That is where the field's time goes. The stand-in's goes to starting processes on one disk.

## With quick crossings, two threads and quiet holds

Seed 9401 at a1ff3ac8, with 995 stations, on 32 idle cores: **8.5 s and 56 s of CPU, against a limit of 0.11 s and 3.6 s.** That is 2.1 s to simulate it, 123,902 round trips of 6.4 µs, and 0.7 ms a start.
The air here includes the blocks of a retry, which only relays that have seen a fault play.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was | Air, ms | Its floor |
|---|---|---|---|---|---|---|---|---|---|
| Laying the fence, provisioning | 1.39 |  |  |  | 0.0, 0.0, 0.0, 1.9 |  |  |  |  |
| Starting | 1.84 | 1.56 | 1.64 | 1.66 | 5.7, 0.0, 3.5, 1.0 | 9%, 77%, 14% | a new process 100% |  |  |
| Saves | 0.63 | 0.56 | 0.58 | 0.60 | 2.4, 0.2, 3.8, 0.6 | 10%, 78%, 12% | a rover slow to answer 100% |  |  |
| Holds for faults | 1.35 | 0.68 | 0.85 | 1.25 | 3.4, 0.3, 1.9, 0.6 | 8%, 40%, 52% | a new process 89% |  |  |
| Roll calls, orders | 0.50 | 0.40 | 0.48 | 0.50 | 3.3, 0.8, 0.1, 1.5 | 1%, 0%, 99% | a relay slow to answer 62%; a relay waiting for others 35% | 96 | 36 |
| Contests, echoes | 0.57 | 0.41 | 0.52 | 0.57 | 4.3, 1.6, 0.0, 2.3 | 6%, 0%, 94% | a rover slow to answer 77%; a relay slow to answer 10% | 416 | 27 |
| Gather | 0.40 | 0.35 | 0.37 | 0.38 | 3.1, 0.7, 0.1, 1.1 | 1%, 0%, 99% | a relay waiting for others 71%; a relay slow to answer 29% | 330 | 110 |
| Requests for a retry | 0.06 | 0.06 | 0.06 | 0.06 | 2.5, 1.1, 0.1, 1.5 | 2%, 0%, 98% | a relay slow to answer 100% | 7 | 7 |
| Spread | 0.22 | 0.18 | 0.20 | 0.21 | 3.0, 1.0, 0.1, 1.7 | 1%, 0%, 98% | a relay waiting for others 82%; a relay slow to answer 18% | 186 | 84 |
| Vote, beacon | 0.72 | 0.63 | 0.67 | 0.71 | 7.7, 0.3, 0.2, 0.6 | 22%, 0%, 78% | a relay waiting for others 78%; a relay slow to answer 22% | 86 | 75 |
| Deadline, questions, inputs | 0.47 | 0.05 | 0.08 | 0.09 | 8.9, 1.5, 1.3, 0.9 | 45%, 0%, 54% | a rover slow to answer 100% |  |  |
| Last deadline, stopping, `check` | 0.35 |  |  |  | 6.5, 0.6, 0.1, 2.3 | 25%, 0%, 75% |  |  |  |

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 1.00 | 2.30 |
| `result`, between runs | 0.19 | 0.56 |
| `submit`, while runs race | 1.58 | 6.09 |
| `result`, while runs race | 0.25 | 0.59 |

The round trips fell by two fifths. The vote's row grew, probably because rovers that a hold no longer wakes open the proposal there. A `submit` on the virtual clock is half a millisecond slower, since it starts a thread.
**Over half of the time is the fence's search on one core, and processes that start on one disk.** [What stands in the way](two-threads-and-fewer-wakes.md#what-stands-in-the-way) has the rest.

## With orders and reports, before 0.16.0's work on speed

`benches/where --reports 128 --seed 86104` plays `cluster` on a canyon like the demo's, whose fence is laid beforehand. Every rover sends 128 bytes, and one gives an order in each run and reads the window.
It read 800, 783 and 785 reports, and `check` passed. There were 993 stations, on 32 idle cores: **12.8 s and 105 s of CPU, against a limit of 0.35 s and 11.4 s.** That is 8.6 s to simulate it, 321,554 round trips of 6.2 µs, and 0.8 ms a start.
0.15.0 took 13.1 s and 107 s of CPU on the same machine. The air includes the retries, which these runs slept through.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was | Air, ms | Its floor |
|---|---|---|---|---|---|---|---|---|---|
| Provisioning | 0.32 |  |  |  | 0.0, 0.0, 0.0, 2.5 |  |  |  |  |
| Starting | 1.76 | 0.84 | 1.45 | 1.57 | 7.7, 0.1, 4.6, 1.5 | 25%, 6%, 69% | a new process 100% |  |  |
| Saves | 0.62 | 0.54 | 0.58 | 0.59 | 3.0, 0.2, 3.8, 0.5 | 11%, 75%, 14% | a rover slow to answer 58%; a relay slow to answer 42% |  |  |
| Vote, beacon | 0.77 | 0.71 | 0.75 | 0.76 | 9.1, 0.5, 0.3, 0.6 | 31%, 0%, 68% | a relay waiting for others 76%; a relay slow to answer 24% | 73 | 69 |
| Roll calls, orders | 0.52 | 0.42 | 0.50 | 0.52 | 3.6, 0.8, 0.0, 1.5 | 1%, 0%, 99% | a relay slow to answer 70%; a relay waiting for others 28% | 92 | 33 |
| Contests, echoes | 0.80 | 0.59 | 0.75 | 0.80 | 5.6, 1.8, 0.1, 2.2 | 7%, 0%, 93% | a rover slow to answer 56%; a relay slow to answer 24% | 679 | 42 |
| Gather | 0.59 | 0.52 | 0.55 | 0.57 | 3.4, 0.9, 0.1, 1.3 | 1%, 0%, 99% | a relay waiting for others 60%; a relay slow to answer 40% | 722 | 196 |
| Requests for a retry | 0.05 | 0.04 | 0.05 | 0.05 | 1.9, 1.0, 0.0, 1.6 | 0%, 0%, 100% | a relay slow to answer 69%; a relay waiting for others 31% | 6 | 6 |
| Spread | 0.25 | 0.21 | 0.22 | 0.24 | 4.2, 1.2, 0.1, 1.8 | 1%, 0%, 99% | a relay waiting for others 79%; a relay slow to answer 21% | 294 | 134 |
| Window: roll calls, orders | 0.41 | 0.34 | 0.40 | 0.41 | 3.4, 1.0, 0.1, 1.6 | 1%, 0%, 99% | a relay slow to answer 69%; a relay waiting for others 28% | 92 | 33 |
| Window: contests, echoes | 0.58 | 0.42 | 0.54 | 0.57 | 5.0, 1.7, 0.1, 2.1 | 5%, 0%, 95% | a rover slow to answer 63%; a relay waiting for others 19% | 1590 | 69 |
| Window: gather | 1.71 | 1.59 | 1.61 | 1.70 | 3.4, 0.9, 0.0, 1.2 | 1%, 0%, 99% | a relay waiting for others 90%; a relay slow to answer 10% | 2958 | 1523 |
| Window: requests for a retry | 0.05 | 0.04 | 0.05 | 0.05 | 2.3, 0.9, 0.1, 1.6 | 1%, 0%, 99% | a relay slow to answer 100% | 6 | 6 |
| Window: spread | 1.45 | 1.39 | 1.41 | 1.43 | 4.5, 1.7, 0.0, 2.2 | 1%, 0%, 99% | a relay waiting for others 85%; a relay slow to answer 15% | 3007 | 1362 |
| Holds for faults | 1.90 | 1.07 | 1.29 | 1.79 | 8.4, 0.2, 1.1, 0.4 | 43%, 21%, 36% | a new process 93% |  |  |
| Deadline, questions, inputs | 0.57 | 0.06 | 0.10 | 0.13 | 11.3, 1.1, 1.5, 0.6 | 52%, 0%, 48% | a rover slow to answer 100% |  |  |
| Last deadline, stopping | 0.40 |  |  |  | 6.8, 0.5, 0.1, 1.9 | 22%, 0%, 78% |  |  |  |

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 1.11 | 1.79 |
| `result`, between runs | 0.19 | 0.62 |
| `submit`, while runs race | 1.65 | 6.14 |
| `result`, while runs race | 0.26 | 1.11 |

**The window is a third of the time, and 6 of 32 cores work in its gather.** Each of its frames waits for the one before, through one thread of the channel. No phase has a long tail but the holds. [Larger fleets](the-limit-at-full-size.md) are bound by their rovers' computing instead.

## After the second attempt and the exchange

`benches/where --reports 128 --seed 86104` at 9e016f7d, with 996 stations on 32 idle cores: **11.6 s and 98 s of CPU, against a limit of 0.33 s and 10.6 s.** That is 7.8 s to simulate it, 338,655 round trips of 6.2 µs, and 0.6 ms a start. The air includes the retries.

| Phase | Seconds | Half | 90% | Last | Cores: computing, sending, disk, others | Stations: ready, on disk, waiting | The last was | Air, ms | Its floor |
|---|---|---|---|---|---|---|---|---|---|
| Laying the fence, provisioning | 0.34 |  |  |  | 0.0, 0.0, 0.0, 1.9 |  |  |  |  |
| Starting | 1.66 | 1.05 | 1.46 | 1.48 | 7.2, 0.0, 2.3, 0.6 | 13%, 35%, 52% | a new process 100% |  |  |
| Saves | 0.57 | 0.49 | 0.52 | 0.54 | 2.7, 0.2, 3.8, 0.5 | 8%, 77%, 15% | a rover slow to answer 66%; a relay slow to answer 34% |  |  |
| Vote, beacon | 0.31 | 0.24 | 0.28 | 0.31 | 2.5, 0.9, 0.0, 1.3 | 1%, 0%, 99% | a relay slow to answer 100% | 77 | 73 |
| Roll calls, orders | 0.57 | 0.48 | 0.55 | 0.57 | 3.4, 0.7, 0.6, 1.4 | 2%, 8%, 91% | a relay slow to answer 61%; a relay waiting for others 37% | 183 | 33 |
| Contests, echoes | 0.76 | 0.55 | 0.71 | 0.76 | 5.4, 1.8, 0.0, 2.3 | 6%, 0%, 94% | a rover slow to answer 64%; a relay slow to answer 21% | 676 | 42 |
| Gather | 1.08 | 0.99 | 1.03 | 1.05 | 6.6, 0.6, 0.2, 0.9 | 17%, 0%, 83% | a relay slow to answer 57%; a relay waiting for others 43% | 1068 | 198 |
| Requests for a retry | 0.05 | 0.04 | 0.05 | 0.05 | 2.0, 0.9, 0.0, 1.7 | 1%, 0%, 99% | a relay slow to answer 100% | 6 | 6 |
| Spread | 0.28 | 0.19 | 0.24 | 0.27 | 5.0, 1.3, 0.1, 2.1 | 2%, 0%, 98% | a relay waiting for others 72%; a relay slow to answer 20% | 632 | 135 |
| Window: roll calls, orders | 0.43 | 0.35 | 0.41 | 0.42 | 3.0, 0.8, 0.0, 1.5 | 1%, 0%, 99% | a relay slow to answer 68%; a relay waiting for others 30% | 93 | 33 |
| Window: contests, echoes | 0.69 | 0.52 | 0.65 | 0.69 | 5.1, 1.6, 0.1, 2.3 | 5%, 0%, 95% | a rover slow to answer 64%; a relay slow to answer 13% | 1053 | 81 |
| Window: exchange | 2.34 | 2.26 | 2.32 | 2.33 | 6.9, 1.3, 0.1, 2.2 | 1%, 0%, 99% | a relay waiting for others 59%; a relay slow to answer 41% | 3181 | 1145 |
| Window: requests for a retry | 0.05 | 0.05 | 0.05 | 0.05 | 2.2, 1.0, 0.0, 1.6 | 1%, 0%, 99% | a relay slow to answer 100% | 7 | 7 |
| Holds for faults | 1.61 | 0.84 | 1.09 | 1.53 | 7.2, 0.3, 1.4, 0.4 | 33%, 21%, 46% | a new process 88% |  |  |
| Deadline, questions, inputs | 0.54 | 0.07 | 0.10 | 0.12 | 11.9, 0.9, 0.7, 0.5 | 46%, 0%, 54% | a rover slow to answer 86%; a relay slow to answer 14% |  |  |
| Last deadline, stopping, `check` | 0.35 |  |  |  | 6.9, 0.6, 0.2, 1.9 | 25%, 0%, 75% |  |  |  |

| Request | Median, ms | Slowest 1%, from |
|---|---|---|
| `submit`, between runs | 0.98 | 1.72 |
| `result`, between runs | 0.19 | 0.50 |
| `submit`, while runs race | 1.46 | 5.13 |
| `result`, while runs race | 0.22 | 0.71 |

The same build took turns with 0.15.0 on the seeds 86400 to 86403:

| Seconds | 0.15.0 | Now | Ratio of the means |
|---|---|---|---|
| `demo` | 6.5, 7.3, 5.9, 5.9 | 6.4, 7.3, 7.0, 8.3 | 1.13 |
| Its CPU | 45, 47, 39, 39 | 49, 56, 52, 60 | 1.27 |
| `simulate`, eight runs | 6.1, 5.8, 8.8, 8.0 | 8.7, 7.0, 7.1, 9.2 | 1.12 |
| `check` on those runs | Fails twice | Passes | |

**Both are over the tenth that was allowed,** though the ranges overlap. A run has 27% more air and 27 more blocks, and the three more searches for the fence are about 6 s of the demo's CPU.

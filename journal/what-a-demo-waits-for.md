# What a demo waits for

## The problem

On 32 cores a run of `demo` took 2.3 s, which was 4.7 times as fast as `49a1d5f` where the aim was five. Three runs took 18 s, of which 11 were before the first and after the last. With no fence a run was slower than in that release.
Figures here are single plays on an idle 32-core virtual machine, unless they say otherwise. [The last section](#beside-earlier-versions) has the final comparison.

## Starting

Every station searched for the relays' turns as it started, which took 30 ms, and about 70 once the turns were chosen for failing links. That was over half of the CPU of `demo --runs 1`. It
also lay inside each run, since the virtual clock stands while a struck station restarts.

| Option | Result |
|---|---|
| Sort the search's choices as single words (71b6b68) | 29 to 25 ms. The rest was spread over the whole search, and the next change to its score replaced this |
| Keep what the search found in the identity's `fence.json` (506d9f7) | `demo --runs 3` went from 15 to 10 s, and a run from 2.2 to 1.6 s, together with the spare core below and shorter phases |

We first put the second off as a change of format. It is none: the file's reader ignores a key that it does not know, and the key file already vouches for its bytes. The turns name the frames' layout,
so a program that may search differently searches again, as it does for an identity of 0.2.0. A station that takes an epoch over the air searches once, as it installs it.

The launcher now starts stations from several threads, and the demo removes their folders in the same way. One at a time, that removal took 2.3 s.

## Cores

| `--cores` | Until the stations are up, seconds | A run | CPU seconds in all |
|---|---|---|---|
| 8 | 5.7 | 1.9 to 2.4 | 93 |
| 16 (chosen) | 3.3 | 1.7 to 2.0 | 100 |
| 32 | 3.6 | 1.7 to 1.9 | 116 |

## The event loop

With no fence the stations' profile is flat, and no function of theirs has 5%. A run then had 1,450,000 frames, twice as many as in `49a1d5f`, and the channel's loop was busy for 91% of it. A fifth of that went in waking its sending
threads and the stations. Each variant was played once on each of eight machines of 8 cores, in random order, and the table has the median of the ratios to the unchanged program. The plays with no fence had 500 rovers.

| Variant | No fence, 8 cores | Fence, 8 cores | No fence, 16 of 32 cores, seconds |
|---|---|---|---|
| Unchanged | 1 | 1 | 12.0 to 13.2 |
| No sending threads | 1.33 | 1.37 | |
| Stations at nice 19 | 1.02 | 0.94 | |
| That, and fewer events in each turn of the loop | 0.99 | 1.02 | 12.1 and 12.5 |
| **The stations keep off one core** | **0.91** | **0.94** | Not played alone |
| **Senders stay awake for 200 µs, and take batches of 2** | 1.01 | 0.97 | **9.8 to 9.9** |
| The same with 6 senders | | | 10.2 |

The other variants on 8 cores, apart from the spare core, also had the stations at nice 19, and those on 32 did not. We expected priority to do what the spare core does. It did not, perhaps because a process under `SCHED_BATCH` that wakes waits its turn whatever its weight. Senders that linger gain only where cores are idle, and cost no more CPU in all. The real clock has neither change, since we did not measure them there.

The final program took 10.0 s with no fence, although its run had meanwhile lost a sixth of its frames. So the 9.9 s above, which was played once for each of three variants, may owe something to the machine.

## Not built

Several shards in one `cluster` would use all 32 cores. The launcher would have to merge their taps, counts and holds, and the demo's rovers drive anywhere, so nearly every frame would cross a border.

## Beside earlier versions

`demo --runs 3` on an idle 32-core machine, three times. A run's time is the third's, and the totals include starting the processes. Each figure is the median, with the range in brackets.
The first two rows took turns with earlier commits of this program, and the last two with single runs of `49a1d5f`, which took 10.7 to 11.9 s.

| Commit | Schedule | Stations | A run, seconds | In all | CPU seconds in all |
|---|---|---|---|---|---|
| `59a51f1`, the first census | `one-speaker` | 800 rovers | 9.1 (8.2 to 9.4) | 32 (31 to 33) | 245 (244 to 254) |
| `49a1d5f` | `apertures` | 800 rovers, and 200 that only cover | 10.6 (10.6 to 12.1) | 40 (40 to 44) | 161 (161 to 174) |
| 0.3.0 | `cells` | 800 rovers, 512 relays | 1.44 (1.42 to 1.45) | 9.0 (8.7 to 9.1) | 69 (66 to 69) |
| 0.3.0, with `--fence none --runs 1` | `apertures` | 800 rovers | 10.0 (9.7 to 10.1) | | 95 (93 to 96) in the run |

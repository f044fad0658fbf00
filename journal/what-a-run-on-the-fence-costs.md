# What a simulated run on the fence costs

One recorded run of 800 rovers took 1.5 to 2 s of CPU. It had to take 1.3 s, with a goal of 0.3. It now takes 1.0 to 1.2 s, so **the goal is missed.** It was tuned twice, since the default fence grew denser.

## Beside 0.7.0

Release builds took turns with 1f723c0 on 32 idle cores. Each laid its own default fence on 30 km of winding floor, and simulated three runs with `--tap csv`, which passed `check`.
Figures are seconds of CPU, for three new seeds each: 9101 to 9103, and on another machine 9201 to 9203.

| Build | Relays | Air | One simulated run | `plan` | `generate` |
|---|---|---|---|---|---|
| 0.7.0 | 1,536 | 1.92 | 14.6, 11.9, 14.3 | | |
| 30733d35 | 214 | 0.97 | 1.15, 1.02, 1.01 | | |
| 0.7.0 | 1,536 | 1.92 | 12.2, 11.7, 13.4 | 264, 238, 196 | 1.1, 1.0, 1.0 |
| e1ab8cd1 | 259 | 0.90 | **1.67, 2.02, 1.47** | 20.7, 22.1, 20.3 | 2.0, 2.3, 1.8 |
| The same again | | | 1.68, 1.63, 1.43 | | |
| With the core in one codegen unit, which is now the setting | | | 1.54, 1.63, 1.38 | | |
| With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` instead | | | 1.58, 1.59, 1.38 | | |

After [the second tuning](#on-the-denser-fence), de8201e5 took turns with 0.7.0 in the same way, on seeds 9301 to 9303.

| Seconds of CPU | 0.7.0 | de8201e5 |
|---|---|---|
| `simulate`, each of three runs | 13.9, 14.0, 11.9 | **1.12, 1.07, 1.00** |
| `simulate --runs 1`, with its start | 14.2, 13.5, 12.0 | 1.16, 1.15, 1.06 |
| `generate` | 1.0, 1.1, 1.1 | 2.0, 1.9, 1.8 |
| `plan --out`, laying the fence again | | 15.8, 16.1, 15.3 |
| The same on another machine, with 76f4ba83 | 338, 308, 356 | 14.7, 15.0, 15.8 |
| `demo` | 294, 266, 244 | 64, 67, 62 |
| `demo`, in wall time | 31.0, 29.0, 26.1 | 9.7, 9.4, 9.0 |

At 3,000 rovers a run took 3.3 s, and 13 s of CPU on 32 cores. Threads that spin between slots were left as they are.

A profile on the denser fence has no new hot spot. More relays hear each frame, the cache of opened frames is gone, and the cipher has a quarter of the time. How the rise divides between those, and the machine, was not measured.
For 10,000 rovers e1ab8cd1 has 1,276 relays and 3.11 s of air, and a run takes 91 s of CPU.

## The floor

These are counts of one calm run, on 214 relays and on 1,029, before any change.

| | Frames that are heard | Hearings by stations | The same for 10,000 rovers | |
|---|---|---|---|---|
| Gather | 3,304 | 53,631 | 96,507 | 1.7 million |
| Spread | 1,714 | 153,456 | 45,107 | 9.7 million |
| Count | 986 | 13,924 | 23,872 | 0.4 million |
| All phases | 35,600 | 387,000 | | |

The cipher takes 0.23 µs for a short frame and 0.39 µs for a long one. So sealing each frame and opening it once at each hearer is 0.14 s. The tap is 17 MB, or 0.02 s.
The cells' dice take 0.1 s. **That is 0.26 s before any station has acted on a frame,** so the goal needs fewer hearings, and no tuning reaches it.

## Each change

Every change left the history and the tap of four runs the same, byte for byte. The machine had a load of 70 to 120, and one build's time varied by a third. So the figures are the median and the
least of five shuffled plays, in seconds a run, and a share is of one profile.

| Change | 800 rovers | 10,000 | Share |
|---|---|---|---|
| None | 1.56, 1.51 | 107 | |
| FF1 on strings of fixed width, and the earlier AES for the dice too | 1.61, 1.48 | | Dice's words: 5.1% to 2.6% |
| Each frame opened once for all its hearers. **Removed** | 1.62, 1.54 | | |
| A gather's rows side by side, in place of a tree, and no full sort | 1.22, 1.04 | | Gather: 23% to 10% |
| A rover opens no pieces once it has the motion, and drops them. Small numbers are saved with no `memcpy`. Neighbours hear in turn | 1.24, 1.15 | 67 | Saving the book: 3.9% to 1.8% |
| A relay first tries the square that had the turn in the last cycle | 1.08, 0.99 | | |
| Silent stations hear every 128 slots. A turn looks only into groups of rows whose bound comes up | 1.15, 1.05 | 53 | Looking for news, at 10,000: 10% to 1.5% |
| A sum's pieces show whether it is news, before its bytes are added | 1.18, 0.97 | 44 | |

**FF1 was never the simulator's cost,** since its stations share each motion that they open. It was a real station's. A row of five bytes took 3.5 µs and takes 0.73.
The library still runs the rounds, and a test compares every length with its own strings. A firmware also needs no big integers now, and one AES.

### Opening each frame once

Opening was a fifth of the time, and a frame has eleven hearers, so this looked the largest gain. a7350568 remembered each answer by key, slot, binding and bytes.
A look-up misses the cache twice, which costs what the cipher does. With every other change in place, nine plays each gave medians of 1.29 s with it and 1.22 without. At 10,000 rovers one play gave 42 s and 45.
A smaller table missed less and opened more. So it went, until the answer was [kept with the frame](#on-the-denser-fence).

### Other wrong guesses

- Marking a group's bound unknown at any change of a row gained nothing. Between two turns a relay hears 17 frames, which touch most groups. A row's front only falls as it is heard, so the bound now stays.
- New rovers were thought to hold a copy of the empty book each. Sharing it left the peak as it was. Memory goes to each rover's store, and to its motion.
- Handing speakers to threads in fours, not sixteens, gave 44 s of wall time against 43, on four threads.
- The cipher's next release takes 0.31 µs for a short frame. Building for AES and CLMUL would give 0.19, and shut out processors that lack them.

## On the denser fence

With 259 relays the raises, the rolls and eleven deputies were suspected, and are innocent: all that a relay does to begin its blocks is 3.5%. The cipher had over a quarter.
The builds below had no LTO, and shared one core of a busy machine, so that all met the same neighbours. Figures are seconds of CPU for three runs, before and after. Histories and taps stayed the same, byte for byte.

| Change | Plays | Gain |
|---|---|---|
| A frame carries its body once it is opened, and the keys that failed on it | 5.22 to 4.34 | 17% |
| A cell's rounds are drawn once for all who are in it | 4.34 to 4.09 | 6% |
| A relay plans an open block only as it pledges it, and a sleeping rover builds no masks | 4.19 to 4.11, 4.87 to 4.80, 4.87 to 4.80 | 2% |
| One visit for a station's clock and its plan, and numbers of two bytes saved with no `memcpy` | 4.35 to 4.26, 4.15 to 4.06 | 2% |

The last pair also differ by a change in the pace of the gather. The first change takes 12% off a run with no fence, and the second costs 5 MB.

The first is the cache that lost, without its table. Every hearer holds the frame already, so there is no hash, no comparing of bytes and no second miss. A hearer gets the body only under the key and the binding that opened it.
A real station opens each frame itself, and holds nothing new.

**Letting rovers sleep once they have the motion was not tried.** A radio gets a block's plan before its first slot, so the spread would have to be several blocks, each with a slow radio's pause. Such a rover opens nothing already.

## What is left

No function has over 4%. Hearing is three tenths, of which the cipher is 6%. Making, copying and dropping plans is about as much. The gather is an eighth, and so is the allocator.
Much of each is waiting for memory: each block visits 1,059 stations, which hold 90 MB. Another allocator was not tried, since every station's process would get it too.

## Growth

The gather's scan and sort of all its rows in every turn grew with the square of the table at each relay. What remains of that is one pass that tightens the bounds, at 3% for 10,000 rovers.
Every station hears and keeps the whole table, so a process that plays them all grows with the square of the fleet.

**100,000 rovers cannot be played.** A roster holds 20,000, an id has 16 bits, and a distance ends at 655 km. With only the first limit raised, 30,000 rovers on 450 km had 3,067 relays and 7.85 s of air.
One calm run took 534 s of CPU, with the laying of its fence, and 30 GiB. It counted all, **but 187 rovers did not commit,** which was not traced. At that rate 100,000 would need over 300 GiB.

The timetable has no such limit, so `Timetable::new` was asked. The first four fences were laid on winding floor, with seed 77. The others are the fourth, with its relays and its crossing scaled by the length.
Figures are seconds on the reference radio, at 0a9479d2. Fields keep their present widths, which the last two rows would outgrow.

| Rovers, km | Relays | Air | Gather | Launch and spread | Contests |
|---|---|---|---|---|---|
| 100, 3.8 | 48 | 0.95 | 0.09 | 0.03 | 0.38 |
| 800, 30 | 255 | 0.96 | 0.11 | 0.09 | 0.40 |
| 3,000, 45 | 378 | 1.45 | 0.33 | 0.26 | 0.48 |
| 10,000, 150 | 1,248 | 2.89 | 0.99 | 0.80 | 0.53 |
| 30,000, 450 | 3,744 | 6.80 | 2.85 | 2.35 | 0.60 |
| 100,000, 1,500 | 12,480 | 20.2 | 9.36 | 7.79 | 0.66 |
| 100,000, 150 | 1,248 | 19.9 | 8.01 | 6.54 | 2.97 |

So air grows with the table, by 0.19 ms a rover.

## Commands that were silent

`audit` drew a bar, which is hidden where stderr is no terminal. A thread now reports every 10 s, so it speaks while the work scouts or trains too. `check` and `provision` use the same.

An audit with no fence took 0.55 s for each of its 56,000 runs at 10,000 rovers. A fifth of that was a search for the nearest floor with no first bound, which now has one. A sixth is cache misses on the kept coins.
With a fence, a sixth of a small audit was a library's mean, which divides for every value.

## An audit with no fence

Such a run has 130,000 to 210,000 slots, and each is played to 13 placements of 50 posts. Counting pairs and triples of posts is 43% at 30 rovers, and already takes 256 slots at a time, so tuning had little to give.
The waste was in the runs: 20,000 against five rivals, and 36,000 more to look for chokepoints on a long ground, although the best posts score 100% after 20.

So the audit first plays 20 runs to train on and 20 to score, against every rival and with every placement. It stops if the best lower bound is over 75%. The usual 55% would not do, since with so few runs
and so many tries luck could pass it. Anything less gets the whole audit, so **no mesh can pass on fewer runs than before.** The same mesh inside a fence is always played in full.

30 rovers then took 47 s of CPU for ten minutes, and 800 took 92 s, on two threads of a busy machine. On 32 idle cores 30 took 5 s (99 of CPU), and 10,000 took 41 s (735).
The price is in the report: it has no pooled runs, and weaker placements score less. Posts at random had 78% at 800 rovers, where
500 runs had given 87% on other meshes. The report says so, and any of `--train`, `--test` and `--meshes` makes it play all.

The example `laps`, which tuned gossip, was last in 60b693ac.

## Other grounds

Fifteen real rivers of 30 km, from the USGS's National Hydrography Dataset, were measured only with k = 2. They took 189 to 259 relays, where `generate canyon --winding --ground-seed 41` took 256.
A basin or a wide floor takes `plan` two or three times a river's CPU, and 10,000 rovers three minutes.

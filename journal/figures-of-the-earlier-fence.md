# Figures of the earlier fence

The manual had these until [the thin fence](README.md#the-thin-fence) replaced that of relays with two spares. They are what it is to be compared with.

## Air time in 0.8.0

The **floor** is the least that a phase could take on the same fence, with no failure, no loss and no header. But with 5% of the relays down, one run
in six to ten has a place where one relay carries the whole table, and one camp in forty has a single cell. A run must be long enough for those, and the last column is the floor
that they leave. This is one winding canyon of 30 km, with 800 rovers and 32-bit tallies, and two spares for each relay:

| Phase | Slots | Frame, bytes | ms | Floor, ms | With one relay and one cell left |
|---|---|---|---|---|---|
| Two namings | 558 | 30 | 56 | 15 | 15 |
| Three roll calls | 216 | 46 | 26 | 5 | 5 |
| Entries, in two passes | 2,704 | 36 | 292 | 23 | 93 |
| Parcels and notice | 461 | 187, 224 | 143 | 0 | 0 |
| Two gathers | 1,890 | 187 | 585 | 74 | 166 |
| Two spreads | 1,116 | 187 | 345 | 74 | 166 |
| Endorsements and votes | 4,000 | 19 | 341 | 13 | 13 |
| Canvass and count | 630 | 38 | 70 | 26 | 35 |
| Certificate and decision | 522 | 19 | 45 | 15 | 15 |
| **Air** | | | **1,903** | **245** | **507** |

With `--fence floor` the run takes 1.56 s, by `plan`. With `--spares 0` on `sides` it takes 1.47 s, mostly since its polls are shorter. The rest is headers, and time for the longest entries, for second seats and for lost frames. The journal has what was tried on [the entries](a-leader-in-each-contest.md),
[the crossings](turns-for-links-that-fail.md) and [the table](borrowing-turns.md).

### Short periods

A run's number follows from the period, so a run never takes a further period for the sake of slack. Nor does it grow past half of its period for that, since the runs of
two epochs must keep apart. Nor does it grow by more than its last silence, which is twice `save_ms` or 1 s by default, since another epoch may transmit from the deadline that 0.5.0 had.
A radio under 1 Mbit/s may be in a band with a duty limit, so its run grows only if the whole air time stays within 1% of the period, and within 36 s.
At the defaults, that rules out `halow` and slower radios, and 800 rovers on `lr2021`. Such a run is **cut short**, to 1.67 s of air for the fleet above, and has less time for three things:

| | A full run | One that is cut short |
|---|---|---|
| News that crosses the fence | Twice the crossing, which allows for a fifth of all frames lost | The crossing, which allows for a tenth |
| Results that a rover has missed | 16 KiB a run | At least 2 KiB a run, so the oldest of many long ones can be lost |
| Orders beside an announcement | Always | With no spares, the longest orders go in every other run |

### What a full run costs

A fleet that comes from 0.5.0 gets full runs with the upgrade, unless they are cut short. Small fleets gain the most air, since the room for missed results does not depend on a fleet's size.
These are from `quiet-mesh plan mesh --radio RADIO --runs 0` in both releases, on `generate canyon --stations N --fence FENCE --spares SPARES --faults 0`:

| Fleet | Radio | Air in 0.5.0 | Air now | A relay's season in 0.5.0 | Now |
|---|---|---|---|---|---|
| 12 rovers, `floor`, no spares | `reference` | 0.17 s | 0.40 s | 0.45 Wh | 0.73 Wh |
| | `lr2021` | 0.52 s | 1.24 s | 0.10 Wh | 0.20 Wh |
| 12 rovers, `sides`, 2 spares | `reference` | 0.38 s | 0.65 s | 1.10 Wh | 1.43 Wh |
| | `lr2021` | 1.17 s | 2.00 s | 0.25 Wh | 0.37 Wh |
| | `802.15.4` | 6.64 s | The same | 0.33 Wh | The same |
| | `lora` | 305 s | The same | 101 Wh | The same |

A small fleet's relays can thus need twice the energy, so run `plan` again before the upgrade if their batteries were sized closely.

### What commits

In each row, 5% of all stations are down for each run, and the rovers drive to new places between runs. The shares are of the rovers that are up,
wherever they stand, and every sum is checked. A run that aborts has no members. Each fleet has a ground of its own where the kind allows.

| 800 rovers on 30 km of winding floor, or | Runs | Air, s | Commit | Members | Members in the worst committed run |
|---|---|---|---|---|---|
| Rovers anywhere | 48 | 1.67 to 1.69 | 100% | 99.4% | 97% |
| 10% of frames lost | 48 | | 100% | 99.4% | 97% |
| Camps of 40 on one spot | 48 | | 100% | 99.8% | 95% |
| Camps packed at one end, and 10% lost | 48 | | 100% | 99.1% | 95% |
| The 5% fail in mid-run, and so does the root in every run | 48 | | 100% | 99.98% | 99.6% |
| With no spares from here on: none down, but a rockfall takes 500 m of fence | 48 | | 85% | 84% | 53% |
| Hairpins | 48 | 1.42 | 100% | 99.2% | 97% |
| `--fence floor` | 48 | 0.98 to 0.99 | 98.5% | 95.3% | 63% |
| `802.15.4`, whose steps of power are 4 dB | 48 | 26 to 29 | 100% | 98.3% | 95% |
| `sx1262-sf5` | 48 | 101 to 102 | 100% | 99.4% | 97% |
| 100 on 3.75 km | 48 | 0.52 to 0.54 | 100% | 99.4% | 91% |

These are small samples of runs that were [cut short](#short-periods), from the example `phases` with `--seed 1000 --fleets 4 --runs 12`. `benches/phases` plays more runs and more kinds.

Most lost commits are **breaks**, where the relays that are down part the fence. A side that has a quorum of the rovers goes on, and the other aborts. A break near
the middle stops both, as the rockfall did in 2 runs of 48. Planning gives the chance of a break, which grows with the fence's length and shrinks on masts.
Most other rovers that are left out stand where no cell is whole.

A rover of the 800 transmits for 4.9 ms of a run and listens for 171 ms. In packed camps with 10% lost, that is 9.1 and 314 ms.

## The real clock in 0.3.0

`cluster --clock real`, on cells with no faults. A frame is late when it misses the radio's turnaround. Each figure is from two or three runs. Every rover
committed in all of them. A late frame is still waited for, so a commit does not show that the radio was kept.

| Radio | Late: 100 rovers, on 4 cores | Late: 800 rovers and 512 relays, on 8 |
|---|---|---|
| `reference` | 87% | 99.8% |
| `lr2021` | 6.4% | 45% |
| `halow` | 0.8% | 1.9% |
| `802.15.4` | 0.5% | 0.5 to 0.8% on three grounds |
| `sx1262-fsk` | 0.17% | 0.26% |
| `sx1262-sf5` | None | 0.07% |
| `lora` | Not played | None, in one run |

**With no late frame, the fastest radio that real processes keep is `sx1262-sf5` for 100 rovers, and `lora` for 800.** With under 1% late, 800 keep `802.15.4`. That takes a quiet host. At other times the same
virtual machine had 11 to 15% late on `802.15.4`.

Where cells open, each rover's plan follows from the last frame before. Hundreds share each core and answer in 10 to 15 ms, so the first frames of such a block are late
on any radio with shorter slots.

## Several machines in 0.3.0

    benches/shard SCENARIO FLEET --shards east:7000,west:7000 --shard 0

The channel is in shards, each on a machine of its own with its stations. The machines are 2 to 3 ms of round trip apart through tunnels, and share their hosts with others, so speeds
vary by over a factor of two. Every rover has a tally, and sums are checked. There are no faults; [the journal](the-floor-of-a-border.md#faults) has plays with partitions and power cuts.

On the virtual clock, eight machines and one took turns three times, with two other single machines each time. The figures are seconds a run, after the first: the median, with the range in brackets.

| Fleet | One machine | Eight | Ratio of medians |
|---|---|---|---|
| 3,000 rovers and 512 relays on 30 km | 6.8 (3.6 to 13.9) | 1.9 (1.6 to 2.0) | 3.6 |
| 2,500 rovers and 1,584 relays on 94 km | 12.8 (10.0 to 15.7) | 3.0 (2.8 to 4.4) | 4.3 |
| 10,000 rovers and 1,269 relays on 75 km, one run | Does not fit | 15 | |

Against the fastest single machine, the ratios are 1.9 and 3.3. Each period of turns takes a round trip, so more than eight machines would not speed these fleets up much.

On the real clock, those 10,000 rovers and their fence played three runs of 51 s on `802.15.4`. Every rover committed every run, and all were members. A late frame is still waited for, so this keeps the run's pace and not every turnaround.

| Machines | Late frames in each run | Filler, of 1.6 million frames | Slowest frame |
|---|---|---|---|
| 8 | 4.8%, 5.5% and 6.9% | 142 to 202 | 1.5 s |
| 16 | 5.9%, 1.6% and 3.0% | 0 to 88 | 1.2 s |

Frames are latest while the rovers of one machine all decode the motion.

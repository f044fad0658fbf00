# Dropping late frames

## The problem

The real clock held a frame's listeners up for a fifth of a second, and only counted that it was late. So it never showed whether a fleet of processes would commit on a radio's terms.

## What can be on time

A run of 800 rovers on `lr2021` has about 39,000 frames, five to a slot, and its shortest turnaround is 0.52 ms. One round trip to a sleeping process fits in that.

Plans do not. Where cells open, each rover's plan follows from the echo just before. In the field 800 computers make those at once. Here they share 32 cores, and one thread reads their answers, so such a block begins 5 to 17 ms
late on average, and 8 to 20 ms on 8 cores. Even at 20 µs a plan, 800 would fill the turnaround on 32 cores before the channel had read one. That is the limit, and it is the stand-in's and not a station's.

| Option | Verdict |
|---|---|
| Drop whatever misses its slot's start by a turnaround | Not built. That is 12 to 15% of frames, in bursts, and all of each invitation, which is shorter than the wait for its plans |
| Silence a radio whose plan misses a turnaround | Not built. Nearly every rover would be silent. And a relay would fall silent by how busy the rovers keep the machine, which a post hears |
| Stations that share the air's memory, and wake by their own timers | Not built. It has the same barrier, and machines across a network would need the old way too |
| **A station has one turnaround from its slot's start, or from the question if that came later** | Built. No station gets longer for a frame than a radio gives it. The channel's own lag is counted apart, as `delayed_frames` |

After a barrier hundreds of frames are due at once. At most 12 stations are timed together, and the channel's own thread sends those questions, so that a station's time is its own.

## Results

Three runs each, of 800 rovers with no faults, on 32 idle cores.

| Radio, shortest turnaround | Setting | Lost | Delayed | Counted in each run |
|---|---|---|---|---|
| `lr2021`, 0.52 ms | Wait, as before | None, and 12% late | | 800, 800, 800 |
| | Drop, judged as the channel reads the frame | 0.51% | 14% | 790, 800, 800 |
| | The same on 16 cores, and on 8 | 0.45%, 0.55% | 15%, 16% | 798 to 800 |
| | **Drop, judged by when the station built it** | 0.27% | 15% | 799, 799, 800 |
| | The same on 8 cores | 0.30% | 16% | 800, 799, 799 |
| `nrf54l15`, 0.23 ms | Drop | 1.7% | 41% | 759, 744, 790 |
| `reference`, 0.09 ms | Drop | 20% | 45% | Aborted, 621, aborted |
| | Wait | None, and 50% late | | 800, 800, 800 |

Four fifths of the first losses were orders, acknowledgements and invitations. Relays hand over their pledges then, and the channel read those before the frames that lay behind them. We had expected the roll call, which has the most frames to a slot, and it lost one.

## Rovers that made relays late

The default fence then grew to 259 relays. On new canyons, eight runs with no faults counted all 800 and lost 0.07% of their frames. With 5% of the stations struck, one run of eight counted 688, where the simulator counts 789 under 24 seeds of 24.

It repeated, and over half of the lost frames were invitations. A rover was asked for its plan as soon as it had heard its own listener, and hundreds that planned took the cores from the listeners further on, for all three of their invitations. We think that this run's plans were slow because the rovers had to hand over the book.
No plan is now asked for while a frame is missing.

| That canyon, three runs a play | Plays | Invitations lost | All lost | Delayed | Counted in the third run |
|---|---|---|---|---|---|
| Wait | 3 | | | | 789 |
| Drop | 9 | 177 to 294 | 0.25 to 0.32% | 21 to 26% | 648 to 753 |
| **Drop, with plans after frames** | 3 | 3 to 9 | 0.12 to 0.16% | 25 to 26% | 789 |

No test holds this, since it takes a timed fleet. The runs with no faults were not played again.

## The default

Every guide uses `reference`, and `channel` has the real clock by default. To drop there would abort every run of a program that works today. So frames are dropped where a process can be in time: a turnaround of 0.5 ms or more, and a station on the channel's machine. `--late-frames` overrides that.

## What a post hears

A dropped frame is filler of the same length, slot and power, and a test compares the two taps. To its listeners it is a frame that the air lost, which the fence's rule bears. A plan keeps the whole grace, so no load silences a relay that would not have before.
Which frames are lost may still follow from how busy the machine is, and so from rovers that save or answer clients. We have not audited taps of the real clock.

## An outside harness

A load script with random faults, written for 0.7.0, failed on the real clock in three plays of three: "counts a rover that was down" 38 times, and `relays_down` once. On that clock it dates a restart at the latest time that it can have been, the next run's deadline, and then takes
the station for down until then. In 0.7.0 a restarted rover sat that run out. The one log that we read has the rover attached 2 s before the run's deadline. With the earliest time for those two rules, all three records pass.

## Whose late frames are heard

The stations' tests wait for late frames, since on a busy machine a thread misses slots by luck. `no_late_frame_of_a_free_rover_is_heard` drops frames by design instead. With every frame of the free rovers dropped, no row of the taps changes.
With a relay's dropped, rows do change, as they do on a lossy link. So a rover's load reaches the posts only by making a fixed station late. That takes a shared processor: the stand-in's, or a parked rover's own.

# Ten thousand rovers as processes

## What one machine could answer

A station has seven threads, so 32,768 process ids hold about 4,000 stations. The fault tests had never played shards, and shards had never played the thin fence. `python3 -m faults nodes --shards` now gives each
of eight nodes a shard, and kills, freezes and cuts them off. Both plays had 30 runs, on a machine with two to three times as many busy threads as cores.

| Fleet | Clock | Promises 1 to 3 | Commits of those owed | Members |
|---|---|---|---|---|
| 240 rovers, 69 relays | Virtual | Held | 4,283 of 4,283 | 99.9% |
| 160 rovers, 52 relays | Real, on the reference radio | Held | 94.0% | 94.1% |

The second lost one run whole, in which the air fell over a second behind on all shards at once.

## The open question

Do 10,000 rovers and their 1,000 relays commit exact sums as real processes, with 98% of those that are up counted, while whole machines are killed, cut off and restarted? They need 77,000 threads, and only separate machines
lose their unsynced writes and their connections as a power cut does.

A machine's stations may be one stretch of the canyon, with a shard of their own, or be strewn along it, on one channel. The fence is built for 5% of strewn failures, so that takes at least 20 machines.

## The plays

Each had 10,000 rovers on 150 km for 14 runs of the virtual clock, driving up to 300 m between runs. Clients added heavy-tailed inputs, far more often at some rovers than at others. `faults draw --share 0.01` struck single stations about 2,000 times, wiping or rolling back
over 600 disks, and killed every relay late in run 4. In each play two machines lost power with their unsynced writes and were restarted, and one or two were cut off. The machines were 2 ms apart, through tunnels that use their cores, so the times are rough.

| | Strewn | Shards | Shards again |
|---|---|---|---|
| Machines | 20 of 2 cores, and a channel | 8 of 4 cores | The same |
| Relays | 994 | 994 | 1,250: the later default |
| A run | 77 to 195 s | 13 to 31 s | 20 to 43 s |
| Inputs acknowledged | 147,091 | 40,967 | 43,298 |
| Promises 1 to 3, by both judges | Held | Held | Held |
| Commits of those owed | All | All | All |
| Members of those owed | 99.99% | 98.83% | 98.98% |
| Runs that aborted | 4 | 4, 10, 11 | 5, 10, 11 |
| Counted of the rovers on a channel throughout, by committed run | 98.6% or more in all 13 | 98.4% or more in 9 of 11, and 85, 87 | 98.8% or more in 7 of 11, and 87, 88, 92, 97 |

So the answer is yes where a machine's stations are strewn. With shards `check` fails progress, which is held to 99%. A shard is 19 km of canyon. One that is cut off leaves its 1,250 rovers up and out of reach, which is an 87 in each play. One in the middle that dies leaves no quorum, as in runs 10 and 11.
The 92 is the run in which the end's machine lost power, and the 97 that after a cut. They cost owed rovers too, and we did not trace why, nor the 88 of the run in which all relays died.

The real clock was not played at this size.

## What they found

- [Shards that waited for each other](bugs/shards-waited-for-each-other.md), in a first play that we gave up.
- **Stations starved their own shard.** After relays had restarted, the first contest took 6 s, and shards gave each other up as silent. That cost the 85. We suspected the tunnels, and then the host. With the channel's priority raised on four machines, it stalled for 4 to 6 s on exactly the other four, ready to run.
  Stations now run at the lowest priority, and the last play's logs have no such stall where we looked.
- **A false alarm of our second judge,** 15 times: a rover that was counted straight after a wipe. In the five that we read, a rollback in the same run had given it a store again. The rule now allows for that.
- Rovers listen to the spread long after they have the motion, which is about 4 GB a run through the channel.

## The shortfall with 800 rovers

0.9.0 played 800 rovers on 12 km in 8 shards, for 30 runs with seed 2. Members were 97.14% of those owed, and every sum was exact.
Two shards that were cut off played on to run 22 while the rest were in runs 15 and 16. The rest skipped ahead, and run 23 left out 216 of 547 owed rovers, strewn evenly over the shards that had skipped.
We guessed that their claims were put off for lack of room. That is not shown: the simulator counted all 640 after 480 had slept for 16 runs. Nor does it repeat when three quarters of the rovers and relays stand still from the middle of a run, in any of four phases: `stations_that_stood_still_in_mid_run_are_members_of_their_first_whole_run`. It was not played again on shards.

## The question again, with relays that vote

Do 99% of the owed rovers get their runs on shards, at 10,000 rovers in shifts, while whole machines lose power or are cut off? One machine of 128 GiB plays that fleet on one channel, but only separate ones
lose their connections and their unsynced writes together. Eight machines of 4 cores are the fewest that played it before.

Both plays had 150 km of winding floor, the virtual clock, and heavy-tailed inputs at a few busy rovers. In each, 35% of the rovers went off and then the other 65%, a tenth of the canyon died with its relays, and single stations were killed, stopped or lost a disk.
The first also had a quarter of the canyon cut off. In the second one machine lost power, and another was cut off for 55 s. Only `check` judged them.

| | One channel: `benches/full-size one` | Eight shards, on eight machines |
|---|---|---|
| Commit | a1ff3ac8 | 912e3d47 |
| Rovers and relays | 10,150 and 1,043 | 10,000 and 983 |
| A run | 7 to 27 s | 36 to 70 s, and never begun within 40 s of the last |
| Runs that committed | 6 of 8 | 15 of 16 |
| Inputs acknowledged | 83,752 | 24,095 |
| Promises 2 and 3 | Held | Held |
| Promise 1 | Held | **`check` finds 51 breaches:** see below |
| Commits of those owed | 37,846 of 37,846 | 127,957 of 127,957 |
| Members of those owed | 99.94% | 99.97% |

No run that aborted was owed. The first play is thin: eight runs squeeze the day's shifts, so that three had one rover or none. It tests the stretch's death little, since that fell among them.

**The breaches that we read are all of run 8, in which shard 0 was cut off.** On its own it finished run 9 at 436 s, before the others had finished run 8. Their clocks showed that deadline at 441 s, and took up to 6.5 s to have every station confirm it.
Meanwhile 55 rovers were asked and said `pending`. None did once its shard was held, and all told their outcome by 451 s, where their own next deadline came at 483 s. But `check` has one clock for all shards, and by that the next deadline had passed.
So the stations kept the promise, and the judge cannot show it. It needs a clock for each shard, which was not built.

### The shortfall

The 800 rovers in 8 shards were played again, for 30 runs. The shard that was cut off had nothing to wait for, and was 12 runs ahead when it came back. The rest skipped to it.
Every fault that was due in those runs then struck at once: one rover was paused, woken and killed within a millisecond. Only 8 runs committed, and `check` blamed rovers for runs that had taken no time.

That is probably what cost run 23 its members, since seven runs' faults at 5% are a third of the fleet. It is a fault of the virtual clock, and no field has it. A shard now says since when it has played without most of the others,
and if they have yet to play those runs, it waits for them. The other shortfall, of 98.98%, was not traced, and has not come back now that relays vote.

Shards still play one timetable at a time.

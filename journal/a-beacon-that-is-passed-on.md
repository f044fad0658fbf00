# A beacon that is passed on

**The problem.** A break cuts a side off, the rest makes a change, and the break is mended. Only the relays within one reach of the border heard the new beacon. They stayed on old keys for a run to tell the others, so the whole side lost that run, and jammed the border in it. At 800 rovers two or three runs left out a fifth of the fleet. An independent test of the known bugs showed it with 12 rovers on 6 km.

A side with no quorum is up to 14 km long, or eight hops. To be counted in the first run, it must have the announcement before the roll call.

## Options

| Option | Why not, or why |
|---|---|
| Keep quiet on frames that do not open | That was the cure on record. But sync words follow from the run's key, so a real radio on old keys receives no such frame. It would not count the far side either |
| A block for each hop after the beacon, played only by relays with news | No air unless it is needed, but a dozen blocks and 0.3 s more to the deadline. Not built |
| **Stale relays repeat the later epoch's frames in their own turns of the beacon** | Chosen. No plan changes, only what the frames say. The beacon is sized for 8 KiB, and most announcements have 1 or 2 |

The beacon had turns of its own, which let every place hear as many slots as it can and lead nowhere. The share of the stale side that one beacon left behind, in percent, with a tenth of the frames lost and 5% of the relays down, as the mean of four fences of 800 rovers on 30 to 33 km:

| Turns | Slots | 950 bytes, with 30, 40 and 46% of the fence stale | 2,000 bytes |
|---|---|---|---|
| The beacon's own | 32 | 22, 54, 46 | 57, 73, 70 |
| | 96 | 0, 5, 10 | 25, 49, 44 |
| Those for 12 slots, then waves | 32 | 0, 5, 4 | 8, 26, 24 |
| | 64 | 0, 0, 0 | 0, 0, 0 |
| Those in 5 slots of 16, else waves | 64 | 0, 0, 0 | 0, 6, 8 |
| Outward waves | 32 | 0, 0, 3 | 0, 4, 34 |
| | **64** | **0, 0, 0** | **0, 0, 0** |

So the beacon now has the waves, and its own turns are gone. It takes a whole cycle of them, in shorter frames. With half a cycle a break near the middle failed, since the waves expect their first speakers to have heard a launch. On 6 km with 12 rovers, whose beacon is smaller, 2,000 bytes still leave up to 27% behind. The next run brings those.

A relay sends the frame that it has heard least often, and of those the newest. The rule of gossip, the pieces that it has itself sent least, was not tried: each wave falls on other relays, so all would send the same first pieces.

## What a thief gains

A retired rover holds the beacon's key, and the frames are passed on unchecked. So only a relay that has not just committed a run passes any on, and only in the beacon in which it heard them. False frames can spoil that for a stalled side. First-hand pieces are gathered apart, so the border then still moves a hop a run. The thief can also read that a relay has heard a later epoch, which follows from fixed stations alone.

## Cost, and what is left

The beacon of 800 rovers takes 33 ms for 28.

A side still takes one more run if the announcement is longer than the beacon takes across, about 2 KiB, or if the change has moved the runs to another part of the period. It cannot play a timetable that it does not know.

To find such a timetable a station must listen for a whole period, so after six runs apart it does so only in one period of five or six. To listen in all would keep the relays beside a lasting break on for good. A new timetable mostly lies just ahead of the old one, so a short search before every run would do. That needs a timer in the modem's driver, and a stand-in that says when it heard a frame. It was not built.

**Tests.** `one_beacon_brings_a_change_to_all_of_a_side_that_has_missed_it`, whose control passes nothing on, and `the_first_run_after_a_mending_counts_the_side_that_has_missed_a_change` on processes.

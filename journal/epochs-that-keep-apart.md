# Epochs that keep apart

A relay that is off while an epoch changes the fence or the timing comes back on the old timetable. Its turns then fall in the new cells' slots.
The law of contests fixes the chance that exactly one station speaks, and not the chance that none does. A post in a hole hears the stray frame
only when nobody speaks, so it counts the crowd.

Release 0.2.0 [bounded this](a-trial-from-the-docs.md#a-relay-that-has-missed-an-epoch) by argument, and never measured it. The audit's control `stale-relay` now does.
With the 5% of relays that are down sending in one slot of each period, posts in holes tell two canyons of 800 apart 73% of the time
(median of 3 pairs, worst 76%). The top clue is a poll with two frames, which a sound cell never gives.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A relay that hears no other falls silent (0.2.0, ffbce8d) | It leaks for two runs after each start, and for good if two stale relays hear each other. It also made a relay's slots follow from what it hears, outside the core |
| Send covers in place of frames until a neighbour has answered | A cover leaks nothing, but somebody must speak first, and two stale relays answer each other. To ask for a majority of the fence costs a crossing in every run |
| A beacon at the start of each run, under the lasting key, that says which epoch is in force | A relay hands over its plans 2 s ahead, so it would leak for a run. One lost beacon, or a new period, and it hears nothing |
| Rovers avoid the cells near a relay that is down | About a third of the cells have one in range, with 5% down |
| Keep the timetable from epoch to epoch | It already stays when a rover is retired. A new fence has new colours, and a stale listener's call then reaches a neighbour's open hole |
| Make the chance of silence constant too | A listener must hear a lone rover, so the slot is busy with that rover and idle without it |
| **Give the new epoch other air** | Chosen (b53866e) |

Every other option asks the stale station to find out that it is stale, which it cannot be sure to. But a run takes under 2 s of a period of 600,
and the operator knows both timetables. `provision` now puts off the new epoch's runs until they overlap no earlier one's. It uses `shift_ns`,
which a new period already moved, so no station, frame or announcement changed.

A stale station is then merely down. The protection also runs the other way, which we had not thought of: stale rovers among stale relays
open cells of their own, and the new relays' turns used to fall into those. It covers a fleet that gains a fence too, whose stale rovers
still gossip. The rule for lone relays went, with the only path from the node to a relay's planner.

## Two periods

Two calendars' starts come to lie apart by every multiple of the periods' greatest common divisor. So both runs must fit in that, or [at least their air time](bugs/a-short-period-had-no-room-for-an-epoch.md): 600 s
and 300 s leave room, and 600 s and 7 s do not. `provision` refuses then, unless told `--share-air`. A test holds `Calendar::clear_of` to a
search over all delays, on 300 random triples.

The first version kept no history, and started each epoch where the last one ended. That missed an epoch which is taken back: a relay may
hold it, and miss the one in its place, which got the same air. The operator's folder now notes the calendar of each successor (2ea4c4a).

## The price

- An epoch that changes the fence and no length used to reach a returning station over the air. It now needs `rekey --catch-up`, as any change of timing did.
- A stale relay spends its battery on runs that nobody hears, and raises an alarm.
- The stand-in's channel plays one calendar at a time, so no test has real stations on two. The tests check the calendars that `provision` writes.

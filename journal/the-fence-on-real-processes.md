# The fence on real processes

In 0.7.0 a relay's plans followed from keys alone. The radio's thread made them 2 s ahead, without the node. On the thin fence they follow from what the relay has just heard, so they come from
the node's carrier, a block at a time. That loses two things which hiding rested on: a crashed relay's radio played on, and nothing that the node was slow at could show on the air.

## Pledges

A relay's radio is handed the plans of all the blocks in which a roll call's cells are open, three times: as it answers (covers), as it acknowledges (a caller's calls) and as it invites (a listener's).
It plays such a block only with the whole pledge in hand. So no promise goes on the air that the radio cannot keep alone. `Host` did not need a new call for that: the radio asks `plan` for each block.

| Option | Why not |
|---|---|
| One pledge, at the roll call, as in 0.7.0 | Calls are not known until the orders have been heard |
| One, at the invitations | A guard that crashed after its answer would be counted on, and not cover |
| Send only the plans that have changed | Not built. Nothing of it showed in the channel's profile |

Between shards, each offer of a pledging block carries every pledge that reaches across, those of dead stations too, and replaces that shard's last. Its reach is the pledge's own: a caller's
acknowledgement is far quieter than its cover.

`tests/stand_in/hiding.rs` shows what this buys, with posts that hear a fifth less far and so hear into every cell. If every listener crashes as the contests begin, no single post tells a fence with rovers
from one with none. If they all lose power, it does.

## A slow algorithm

A blind relay runs no algorithm. A parked rover does, and its node waits for it. A new epoch also waits for the disk.

| Option | Result |
|---|---|
| `Node::keep_air`: the carrier goes on into later runs while the account waits. It is in the commit "Wire classes, timing, plans and nodes to the fence" | It cannot cross into a new epoch. The daemon would also have had to stop queueing readings behind the algorithm, and a restarted channel's burst of deadlines needs that queue |
| A second `Node` on an empty store | For a rover's id it might enter, and be taken for a clone |
| **An understudy:** a bare carrier with a salt of its own and the node's gauges | One mechanism for both cases, and the queue is as it was |

The radio's thread decides at each roll call, for the whole run. What an understudy measures is not handed back to the node, and it carries no notice.

## What else went

Plans that stood for several blocks, the spares' part in the channel, and a fenced station's fix. So did the search for the border that the relays' turns cross least: shards now get equal shares.
A rover is sent nothing in the blocks in which it never listens, since relays now reach it from six times as far.

A relay's fix told at once that it had moved. Its gauges need a few runs: a guard moved by 200 m cost 5 rovers of 24 their place in three runs, and then raised its alarm, which cleared when it was put back.
On a fence round 8 rovers the same move raised none in 12 runs, probably because its paths all changed alike.

## Playing it hard

Sixteen canyons of 80 rovers had four runs each, in `cluster` and in `simulate`. Each run crashed, paused, cut off or took the power of listeners, guards and rovers while they were on the air. Half of the plays also
restarted, wiped and rolled back. A third had the plain rule, and a third deaf posts and shadowing of 15%.

- The two taps had the same slots, posts and lengths in 63 runs of 64. In the other they differed at one post in the contests, where a restarted listener draws with a random salt.
- No play broke promises 1 to 3. One fell short of progress in both, with 12 owed rovers excluded from one run.
- A flood in mid-run that leaves one listener between the halves costs that run, on one side or both. The next run crosses it.

## Where the demo's time went

The machine was shared, with loads of 20 to 64 on 32 cores, so CPU is the better figure. Each is one play under `perf`.

| Change | CPU seconds | From the fence to the first run |
|---|---|---|
| As first built | 83 | 6.4 and 7.7 s |
| Rovers do not give out the fence's slots, and relays sort their paths once | 47 | 4.8 s |
| Processes start without a fork | 42 | 4.4 s, at three times the load |

We had expected the round trips for plans to be the worst gap, and the channel had only a seventh of a run's CPU. The worst was that all 998 processes worked out the `Layout`, of which a rover uses only the colours.
The fork was there for code between it and the exec. Children now inherit their cores from the threads that start them, and ask for their own death signal.

The best whole play took 14.5 s, before the last change. What is left: 3 s of the placer on one core, several timetables in each start, the opening of 800 sealed rows at each rover (9% of all CPU), and crossings in which each frame waits for the last.

# Plans and pledges on the fence

In 0.7.0 a relay's plan followed from the key and the map, so a planner that heard nothing could make a whole run's ahead. Now it follows from the roll call, the orders and the naming.
That opened three ways for something other than a loss of power to change what a post hears.

## Who makes a plan

| Option | Why not, or why |
|---|---|
| A planner that the node passes cues to, as rovers had | The cues would be all of `Duty` |
| A planner that opens the fixed stations' frames itself | Each relay would be played twice, and a frame could name a step that the radio did not send at |
| **The node** | One state gives both the step and the frame that names it. The daemon must then never keep its radio waiting for the node |

## A crash must be no loss of power

The rule allows for k stations that fail after the roll call. Crashes and pauses are far commoner than losses of power, so they must not count.

Our first thought was one pledge, at the roll call, as in 0.7.0. But calls are not known then. One at the invitations is too late, since a station that crashes after its answer would not cover. So there are three:

| At | The station promises | If it crashes before the next |
|---|---|---|
| The roll call or the muster | Its covers | It covers |
| The acknowledgements | A caller's calls | It covers and calls |
| The invitations | A listener's calls and echoes | It plays all of those, with filler |

The radio plays each of these blocks only if it has the plans that go with it, so no promise is on the air before its pledge. Echoes and reports between contests are pledged too, which makes a pledge one range of blocks.

A restart is worse than a crash. The new start has another salt, so its plans would replace calls that rovers' draws are matched to. The daemon used to guard against that, and the simulator had a second copy of the rule.
Now the node stays off the air until any pledge that had begun by its first reading has ended.

`crates/sim/tests/pledges.rs` crashes, pauses and restarts every relay after the invitations, and requires the same plans. A loss of power is its control.

## A slow algorithm

An algorithm's time depends on the inputs, so a fixed station that fell silent for it would tell of them. We first let a node's carrier run ahead of its account, as `Node::keep_air`: about 60 lines, and its plans were the same bit for bit with algorithms of over two periods.
It lost for two reasons. Relays no longer run an algorithm, which leaves only parked rovers. And an epoch may begin while the algorithm works, which a node cannot follow before it has closed the run.
The daemon's understudy serves both cases. The commit "Leave a slow algorithm to the daemon's understudy" removes `keep_air`.

## Timing

A run of 0.7.0 had about 20 phases of like blocks, which fitted an array. This one has about 80 blocks, in which contests, echoes and reports alternate, and several hundred for a depot. We considered a loop in the array, to keep `Timing` a `Copy` type.
That would have tied the timetable's shape to it, so `Timing` shares one list, and finds a slot's block by bisection.

An invitation lasts for two contests or a whole poll. `Timing::invited_seconds` is the longest of those, and a fleet is refused if a rover at 2 m/s would go further in that time than its fence allows for.

## Who is owed a run

`check` holds a fleet to the rovers that it should have counted. Asking each rover whether it was invited would excuse a fence that invites nobody.
So `Service` works out each cell from the true paths, the rule and the stations that stayed up, and asks no station. It takes all gauges to be right, and any two-way path to join the fence, so slow measuring and poor routes count against the product.

## The simulator's speed

A run of 800 rovers and 200 fixed stations, in a release build with no tap. The machine was busy, so each figure is the least of three medians of five runs, taken by turns. Each row adds to the one before.

| Change | Seconds a run | Share of the profile before |
|---|---|---|
| As first wired | 1.84 | |
| Rows are compared without `memcmp` | 1.43 | 19% |
| A station works out its covers once a run | 1.37 | 7% |
| Dice take four blocks from each call of the cipher | 1.33 | 11% |
| A gather keeps its rows in an array. Not kept, since 10,000 rovers would need 700 MB | 1.10 | 13% |

We had expected the medium to matter, since relays reach six times as far. It takes 2%. The surprise was `memcmp` of two empty vectors, for each vote that a relay hears again. We think that its masked load is slow on their dangling pointers.

# Spares for each relay

A rover speaks under the covers of the relays that answered the roll call, and among the calls of its listener. One that [loses power](bugs/a-relay-that-lost-power-bared-rovers.md) afterwards
shows the rover. The aim was at most 55% against 50 posts at the rival's best places, with 5% of all stations losing power in every run, at the worst moment.

## The budget

A rival that knows both meshes stands beside 50 listeners that have rovers in one mesh alone. If a run gives it proof with the chance q, it scores 50 + q/2. So each post may
get proof in no more than 0.2% of runs, where a single station fails in 5%.

| Option | Proof at one post | That rival's score | Verdict |
|---|---|---|---|
| The fence of 0.4.0 | 5% | 96.0, measured | |
| A gate that holds with any one guard gone | 5%, since the listener is still alone | 96, calculated | Not built |
| Rovers check for the listener's echo before each block | About 3%: a crowd is heard within one block | About 89, calculated | Not built |
| The same, with rovers spread so thinly that 4% of blocks have a frame | 0.2% | 55, calculated, for some 3,000 blocks in place of 64 | Not built |
| Twin relays that take turns | 0.25% | 55.9, calculated, with about twice the period | Not built |
| One spare at each place | 0.25% | 55.9, measured | `--spares 1` |
| **Two spares** | 0.0125% | **50.4, measured** | The default |
| Three | 0.0006% | 50.0, and 54 from 300 runs, calculated | Not built: four stations a place |

No check by the rover can do it, because power can fail just after the check. The audit's trained rival cannot tell one spare from two (51.2 on two pairs each), since 500 runs
hold about one such failure for each post. So we wrote the rival above, which needs no training, and chose by that.

## Why spares are not relays

A listener salts its draws with its start, so that [a replayed run](bugs/a-replayed-run-maps-the-rovers.md) shows nothing. A second speaker must share those draws, and a relay's plans are fixed
2 s before it could hear the salt. With draws of their own, three speakers leave a slot free one time in eight at best, and a vote would need 35 slots.

So a spare plans as a rover does, from the roll call. It needs no pledge, since its silence is one more failure of three. It needs no turns either, so the
period, the gate and the floor that is served are as before.

## The laws

The contests' [ceiling](a-leader-in-each-contest.md#the-ceiling) rests on one sure speaker. With three that may each be gone we found no ceiling that saves anything, so they contend like rovers.

For polls we first had a fixed four slots a seat: the three speakers join in a secret order, and the slots are turned by a secret offset. That is exact for any survivors, and one slot is always the rover's.
But a speaker that dies between two of those slots breaks it. With two speakers, a taken seat and an empty one then differ by a third in total variation, and one death is enough. So every slot
is drawn afresh, and a turn ends at the first free one. That costs half as many slots again, in slack.

A fence with no spares keeps the old laws, which are shorter, so a fleet of 0.4.0 keeps the length of its cells.

## A wrong guess

We first left spares out of `relays_down`, since they have no turns. A spare could then be dead for a season with nobody told, and a test that kills the roster's last relay failed.
Spares now greet the relays in range.

## Do the greetings leak?

We read them against the rule that what a station holds or hears never changes what a post hears, and found no way for a rover, an input or an announcement to show.
A greeting's slot, length and power follow from the fence alone, and no rover sends in those slots. An announcement takes the place of the second greeting, at the same length and with random bytes of its own.
A spare that heard no roll call does not greet, but only stations of the fence speak in a roll call, so that tells no more than that the spare is down.

`nor_do_they_on_a_fence_with_spares` in `tests/stand_in/hiding.rs` compares the greetings slot by slot, with a depot, retired rovers and restarts against a fence with no rovers.

## Can pooled runs be cured?

We found no way. A rover cannot know that the stations which hide it have failed since its last word from them. So if any k stations can bare a hole, a rival gets proof there in one run of 20^k, and enough runs show it.
Stations at other masts could join a cell's callers, but that only raises k, and needs a gate that holds with any one mast gone. It was not built.

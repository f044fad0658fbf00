# With spares, a poll has no fixed number of frames

**Found by** a model that played the case `depot-shares-seat-126` again. It demands that every post in a hole hears equally many frames in a poll. It passed on 0.4.0, and has failed since [spares](../spares-for-each-relay.md) came, whose polls are drawn.
The case's rule now fits both of its meshes, so it names neither.

## A post learns nothing from the number

Each slot draws a fresh level, and each of the v callers that live speaks with that probability. Exactly one speaks with the chance 1/(v+1), and none with the same chance.
Whether a rover speaks in a slot follows only from earlier slots, and at most one does. So whatever went before, a post hears a frame with the chance 1/(v+1), with or without a rover.
The slots are then independent tosses of one coin, and no number of runs adds up to anything. That holds whenever a caller or a rover loses power.

We played the case's two meshes in `simulate` for 300 runs each, with different seeds, and compared each of its 15 posts. In the endorsements a post heard 372.7 frames a run with the depot and 372.6 with the camps, and
in the votes 372.4 and 372.9, where one run's count has a deviation of 17. Of those 30 comparisons, the furthest means were 2.3 standard errors apart, and the furthest distributions 0.12 by Kolmogorov and Smirnov's measure. Luck gives as much.
As a control, 2% taken from any one post's count gave at least 3.1 standard errors. One shared seat would cost about one frame a run, so that rests on the rule that nobody answers for a number past the last seat.

## A fixed number would leak

Suppose that a poll always gives the same number of frames, with a rover or without.

1. A rover may lose power between any two slots, and promise 4 covers that. So the number must be the same whether it stops just before a slot or just after it.
2. Then its speaking in that slot never changes whether a post hears a frame.
3. But the listener hears a rover only in a slot that no caller takes. A post beside it hears a frame there if the rover speaks, and none if not.

So no law has a fixed number, lets a rover vote, and hides one that loses power. The pairs of slots of a fence with no spares do show such a rover, and [the threat model](../../docs/threat-model.md#limits-of-cells) now says so.

## The attempt

Before we saw that, we sought a law with a fixed number that is exact however the callers die. A linear program chose weights for every sequence of slots, each with its number of callers and whether the seat's rover speaks.
We had expected none to exist, but some do, for three callers:

| Slots in a group | Frames in it | Groups in which the rover is heard | Slots for each seat |
|---|---|---|---|
| 4 or 5 | 1 | No such law | |
| 5 | 2 | 39% | 12.9 |
| 6 | 2 | 63% | 9.5 |
| Drawn polls, as they are | Varies | | 4 |

Either would pass the case, with about twice the slots for each seat or more. Both would show a rover that loses power, which drawn polls do not, so we built neither.

**Tests.** `the_frames_of_many_polls_number_alike_for_any_crowd_even_if_it_loses_power_in_mid_poll` compares the distributions over 300 polls, with shared seats as its control.
`a_poll_with_a_fixed_number_of_frames_shows_a_rover_that_loses_power_in_it` shows the leak of the old law, which is open as `known_issue_with_no_spares_a_poll_…`.

**Cost.** Nothing changed.

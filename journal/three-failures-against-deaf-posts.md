# Three failures against deaf posts

**The problem.** The rule bears three losses of power against ordinary posts, and none against posts that hear a fifth less far. The placer adds guards until those have two covers. So the manual's margin held only while no relay lost power in mid-run.

| 5% of the stations, against the best 50 such posts | Runs that bare a rover |
|---|---|
| Crash or pause, at the worst moment | 0 of 500 |
| Lose power, a third of them in mid-run | 0.17% of 3,000 |
| Lose power at the worst moment | 1.2% of 500 |

## The attempt

The rule already has a count of failures for deaf posts. We laid one winding ground of 30 km with other counts and muffles.

| Failures | Muffle, in steps | Relays | Of which listen |
|---|---|---|---|
| 0, as now | 14 | 194 | 167 |
| 1 | 14 | 200 | 178 |
| 2 | 14; 18 | 215; 206 | 199; 204 |
| 3 | 14; 17; 20; 23 | 239; 225; 219; 208 | 223; 213; 215; 206 |
| **3** | **26** | **205** | **203** |

We had guessed that more muffle would cost relays, since cells shrink. Up to 26 steps it saves them: covers then go so far that listeners need no raise, and the fence next to no guard. Three more grounds took 204 or 205, and 206 to 208 at 24 and 28 steps.

With three failures and 26 steps, no run of 1,000 bared a rover at the worst moment. These are `phases --fleets 4 --runs 4 --loss 0.1`, in which every run committed:

| | Now | The attempt |
|---|---|---|
| Stations | 991 to 996 | 1,004 or 1,005 |
| Air | 1.23 to 1.25 s | 1.23 to 1.24 s |
| Members | 99.63% | 99.70% |
| With a flood of 1,600 m | 99.49% | 99.36% |
| With one of 1,500 m in mid-run | 99.97% | 99.98% |

## Why it was taken back

The commit "Lay a new fence for three failures against deaf posts too" has it.

- 800 rovers and their fence would no longer fit the 1,000 processes that the stand-in is for.
- Every short fence changes too: 160 rovers took 61 relays for 52 at 20 steps. Most tests and all figures of air rest on those fences, and there was no time left to play them again.
- Longer floods, a bad batch and camps were not played. A fence with two guards has little to bridge a flood with.

So this stays a known issue, and the attempt is the one to take up. Meanwhile `plan --deaf-posts 6.5` gives nearly the same muffle, and bared no rover in 1,000 runs either.

**Test.** `known_issue_lost_power_bares_no_rover_to_posts_that_hear_a_fifth_less_far`.

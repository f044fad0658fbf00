# What a layout can buy

**Problem.** With 5% of relays down, a fence of 30 km breaks in about one run of 200, and that is most of the commits that are lost. Winding ground needs a period of 9
turns where straight ground needs 8, and 2.5% of its floor is left with one cell. Could the same relays stand better?

**Choice.** The layout stays. Every change that shortened the run made breaks likelier, and none made them rarer by enough to matter.

## The floor

A relay reaches 250 m and the four rows have one every 238 m, so four failures abreast part the fence. That is 0.05⁴ for each such set. A single line of as many relays has
one set a relay, which gives 0.32% on 30 km. Four rows have more sets, since the outer rows do not hear each other, and give 0.53%. Each link across the rows removes some,
and each adds a turn to the period.

## Options

Guards further out lose their links to the far row of listeners. Means of 18 winding grounds that were not used to choose, at c761f75, with 512 relays and 5% down.
The only difference is one constant in `fence/rows.rs`. Breaks are over the links that the turns keep clear, in 20,000 draws a ground.

| Guards outside the rim | Period | Sweep | Air | Floor with no cell, and with one | Breaks |
|---|---|---|---|---|---|
| **110 m** | 9.0 | 84 | 400 ms | 0.47%, 2.5% | 0.53% |
| 138 m | 8.1 | 93 | 391 ms | 0.48%, 2.0% | 0.71% |
| 145 m | 8.0 | 88 | 385 ms | 0.52%, 2.0% | 0.72% |
| 155 m | 7.1 | 106 | 378 ms | 0.55%, 2.1% | 0.80% |

At 138 m hairpins took 502 ms where they had taken 455. At 145 m a straight floor left 0.95% with no cell, where it had left 0.29%.

The `phases` benchmark played the first two on 18 other grounds. Each pair is the rovers that commit, and those that are members:

| Guards outside the rim | 360 runs | Camps of 40, 216 runs | 10% loss, 216 runs |
|---|---|---|---|
| **110 m** | 100%, 99.55% | 100%, 99.28% | 99.97%, 99.50% |
| 138 m | 99.96%, 99.50% | 99.93%, 99.33% | 99.85%, 99.42% |

So few runs cannot resolve a break, but nothing here pays for 2% of the air.

## What failed

These were tried on 12 winding grounds, or on one straight one.

- **A shorter period saves less than its share.** I expected a ninth of the turns. With fewer links the sweep grows, and takes most of it back.
- **More relays in the same rows.** With guards at 145 m, 11% more broke in 0.81% of draws, and 25% more in 0.59%, for a quarter more air. A row bridges a dead relay only
  once its spacing is halved.
- **Mending the weakest cuts.** There are none to mend: on 375 km, breaks fall from 640 draws in 10,000 with 5% down to 2 with 1%. That is roughly 300 times, where sets of three would fall 125 times and sets of four 625. Most come from sets of four, spread along the whole fence.
- **Other offsets between the rows.** On a straight floor, guards abreast of their listeners at 145 m give a period of 7 and 7% less air, and break twice as often. Offsets of a quarter stride break
  in 0.42% of draws, and take a period of 9. Bends drift through all of these.
- **Listeners off the rim,** 10 or 20 m either way, broke more often.
- **A layout for coarse steps of power.** On 802.15.4, guards at 138 or 150 m took about a tenth off the air, and members from 98.5% to 97.4%.

A break is therefore the protocol's to mend, or a fifth row's.

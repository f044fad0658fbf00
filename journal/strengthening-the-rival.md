# Strengthening the rival against overlapping posts

The first analysis came from the model that wrote the window defence. It named a chokepoint about 19% of
the time, just inside the target of 20%. This is a second look, by one that did not write the
defence. In short: **the learner was already near its ceiling, and the posts were not.** Where they
stand moves the score from 14% to over 80%.

Unless a row says otherwise, a figure is from `quiet-mesh audit chokepoints --test 2000`: 800
rovers, 50 posts, 300 runs of 3,000 laps, 5% down and 20% moving up to 50 m before each run, 1,500
canyons to learn from and 2,000 unseen ones to score. One-sided 95% bounds lie within 2 points.

## What a tap holds

A slot has one speaker and slots are independent. So a run's tap reduces, with nothing lost, to a
count for each set of posts that heard a slot together. Lags and gaps hold nothing more while the
fleet stands still, and I did not try them.

The first model drew each pair's agreement alone, with its own noise. It had no triples, and could
not tell a silent post from one that disagrees. `patterns.rs` now gives the exact rate of every set.
A tie is a race between stations, solved over the sets of posts that are still free.

`crates/overlap/tests/taps.rs` checks that against whole runs of the simulator, with 10% of the
rovers down, the rest at the edge of their allowance and one in 13 beyond it. One larger run of it,
at 800 stations and 30,000 laps:

| Played | Modelled | Sets of posts | Worst z | Sum of z / √sets |
|---|---|---|---|---|
| plain | plain | 128 | 3.5 | 0.0 |
| windows | windows | 90 | 2.9 | 0.9 |
| plain | windows (control) | 128 | 136 | 78 |
| windows | plain (control) | 128 | 124 | -82 |

The model still has no crash or move in the middle of a run.

## Chance is not quite 10%

No chokepoint lies at an end, so a blind guess inland is right 10.2 to 11.1% of the time. The first
analysis reported the mean over all spots, 9.9%. Chance is now what the rival's own guesses score
on other canyons. Spaced posts on the axis are the control: 9.8% against a chance of 11.1%.

## Better features and learners: little gain

New features: counts that are faint but not zero, silences, steps in units of their noise at lags
of 1 and 10 runs, and steps that last. Each training canyon is heard from three deployments.

| Windows, as first landed | First analysis | New one, on 400 training canyons (±3.5) |
|---|---|---|
| Pairs 100 m apart | 19.2% | 18.0% |
| Pairs 20 m apart | 28.5% | 28.5% |

I expected a network on the raw counts to find what hand-made features miss. It did not. These
were tried outside the tree with LightGBM and JAX, on pairs 35 m apart under the second tuning, and
scored on 1,200 unseen canyons of four deployments each:

| Learner for one pair | Training canyons | AUC | Best pair is at a chokepoint |
|---|---|---|---|
| Boosted trees, as shipped | 1,125 | 0.719 | 28.1% |
| Boosted trees | 2,800 | 0.726 | 30.6% |
| The same, with each feature's mean over the canyon | 2,800 | 0.730 | 30.8% |
| A network on the features | 2,800 | 0.726 | 30.3% |
| The same, with a pooled encoder of every run's raw counts | 2,800 | 0.726 | 30.1% |
| Trees and network together | 2,800 | 0.730 | 30.5 to 31.2% |

So the trees stay, and more training is worth up to 3 points. One feature has 13 to 22% of their
gain: **a pair's smallest disagreement that is not zero.** Two almost equal earshots usually
disagree in no slot at all, so there is no noise to hide in. A count below a whole layer's share
means a tie in a window, a tie means guests, and a chokepoint has few. It needs both kinds of
change: pairs 20 m apart scored 28%, but 15% with no crashes, 16% with no moves, and 10% with
neither. The fixed secrets alone gave such pairs nothing.

## Better layouts: all the gain

The second tuning is commit a5e95c4. The defence was then tightened against this analysis (dd1be92).

| Posts | Second tuning | Tightened | Density r, tightened |
|---|---|---|---|
| Random (92% with no defence) | 20.8% | 15.3% | 0.20 |
| Pairs 3, 6 and 10 m apart | 16, 19, 25% | | |
| Pairs 20 m apart | 28.4% | 17.6% | 0.42 |
| **Pairs 35 m apart** | 29.3% | 19.9% | 0.38 |
| The same, 4,000 training canyons and another seed | | 19.6% | 0.39 |
| Pairs 60 m apart | 24.9% | 17.6% | 0.33 |
| Pairs 100 m apart (99% with no defence) | 21.4% | 14.2% | 0.24 |
| Pairs 200 m apart | 17.1% | | |
| Triples 10, 25 and 60 m apart | 26, 32, 32% | 20.8% at 60 m | 0.43 |
| Clusters of radius 15, 50 and **150 m** | 25, 30, 31% | 22.5% at 150 m | 0.58 |
| Chain 300 m apart | 14.4% | | |
| **Chain 100 m apart** | 36.4% | 22.9% | 0.68 |
| Pairs 50 m from the axis, at the floor's edge | 33.1% (20 m apart) | 22.7% | 0.42 |
| Pairs 20 m apart, 120, 180 and 220 m from the axis | 58, 84, 92% | | |
| **Pairs 35 m apart, 180 m from the axis** | | 82.2% | 0.83 |
| Random, 3,000 runs, 600 training canyons | 28.8% | 19.4% (±2.5) | 0.26 |
| Pairs, 3,000 runs, 600 training canyons | 51.5% (20 m apart) | 35.1% (±2.5) | 0.52 |

Bold settings are now the defaults. Pairs at 19.9% have bounds of 18.4 to 21.4%, so they sit on the
target and are not shown to be under it. The leak also adds up: ten times the runs give 35%.

**Posts beside the canyon undo the windows.** A window is sized so that a post on the axis hears
either a wall or the whole tie. A post 180 m aside hears some 350 m of the axis in place of 500, so
it often hears part of a tie, or no backbone at all. The layout is `beside`.

Pairs that straddle the canyon gained little under the second tuning, and are not in the tree: 32%
against 28% when also 35 m apart along it, and 27% straight across (600 training canyons, ±2.5).

## Depth cannot be scored on these canyons

The depth correlation is within 0.08 of zero everywhere, also with no defence, so it is no evidence
for the defence. A generated canyon is 135 hops from end to end with a deviation of 1.0, and even
the true densities correlate only 0.13 with that. A rival who knows the length and the range knows
the depth.

## Posts that share no station

They stay at chance under windows and sleeping, on two conditions. In the simulator's taps no two
of them ever heard the same slot, and each of 128 posts heard one frame a lap or, with no radio in
range, none (worst z 3.5 at 800 stations, with rovers at and beyond their allowance).

**A radio must always be in range.** A post far enough aside counts rovers by how often all of its
own are down or away. That needs no overlap and no ranking can stop it; it is what decoys are for.

| Spaced posts, metres from the axis | 0 | 50 | 120 | 180 | 220 | 250 | 275 | 290 |
|---|---|---|---|---|---|---|---|---|
| Chokepoint named | 9.8% | 10.0% | 9.6% | 15% | 66% | 51% | 41% | 34% |

**The post must not hear much farther than planned.** An unplanned fleet gives one frame a lap at
any range. A sleeping one covers only the speakers within two ranges and the allowance. With rovers
on plan and an allowance of 100 m, posts with 1.05 and 1.2 times the range were still at chance. At
1.5 times they heard 0.69 to 1.11 frames a lap. That would tell two fleets apart, though it did not
follow the earshot's size (r = 0.01).

Rovers far off plan were safe: with 19 or 20 of 800 starting 150 m or 3 km away, they stayed silent
and were listed as excluded. With 19, one seed of 19 aborted its first run with no other fault, and
none of 18 did with the same rovers crashed on a correct plan. I did not trace the cause.

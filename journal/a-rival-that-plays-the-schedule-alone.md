# A rival that plays the schedule alone

**Problem.** The audit had two recorders. One played the whole protocol, at 3.9 core-seconds a run for
800 stations, so two meshes took hours and needed shards and a store of recordings. The other was an
exact law for `one-speaker` alone, with features of its own. Apertures hide approximately, so they
need a median and a worst over 20 pairs for a dozen placements of posts, and a verdict on one mesh in
two minutes. That is some 100,000 runs of a mesh for one answer. Both old recorders are in 4403a47.

## Options

Transmissions do not depend on the protocol, so none of the new options plays it.

| Recorder | Cost of one run of 800 rovers | Outcome |
|---|---|---|
| The simulator | 4 to 15 core-seconds | Kept, for real frames and for controls that need the protocol |
| The real planner for every station in an earshot, slot by slot | Estimated at over 100 ms: a range for 450 stations in each of 100,000 slots or more | Not built |
| Exact rates, with Poisson noise | Estimated at 1 to 4 ms, and no more for a longer run | Not built. Pairs and triples share their noise, so it needs the chance of every pattern of a cluster of posts, a second derivation of the channel rule for each receiver |
| The stations' own packings and duties, with the slots dealt to packings and tossed 256 at a time | About 8 ms, and 3 ms for each deployment of 50 posts | Chosen (ba5214e) |

A slot draws a packing, and within a packing every station has one duty: speak on heads, cover on
tails. So the slots of one packing differ only in their coins, and the channel rule becomes a few
operations on words. `one-speaker` fits as a packing for each speaker, and `aloha` as one packing.
Energy and capture receivers are a few lines each. Four lanes of a word are the four quarters of the
run, so a crash is a mask.

What it gives up is that its taps are the simulator's in law, not slot for slot: the coins are its
own. The test plays the same keys, faults and moves both ways, on all three schedules and on a fence
with a poor radio, and no count of a post, pair or triple may differ by 4.5 deviations. A reach that
is wrong by 2% gives more than twice that. The test passed the first time it was run.

I had guessed 2 to 3 ms a run, and the first version took 40 on a busy machine. Half of that was the
schedule's own geometry, which scanned the whole ground for each station.
Rearranging my own inner loop gained almost nothing, and nor did a release build.

## Both meshes play the same keys

The masks swing a post's rate by far more than the mesh does. With separate keys, 500 runs of each mesh
mostly teach the rival those runs' masks. With shared keys the masks cancel in the difference of the
means. This is more than promise 4 allows it, which errs
on the safe side. It is still scored one run at a time, under keys that it never met. The scores get
less noisy as well, and the tests of single features become paired.

## The classifier

A cluster's model is Fisher's discriminant, not a logistic regression. One Cholesky factor then gives
each training run's score as if its key had been left out, so clusters can be weighed and stacked
without folds. Three pairs with faint leaks and one with a strong one, on the first tuning, with 500
runs to train and 700 to score:

| Model | Random | Random | Pairs | Clusters |
|---|---|---|---|---|
| A model for each cluster, summed | 52.4 | 54.1 | 52.8 | 74.8 |
| Boosted trees on those and the best features | 53.4 | 54.7 | 52.0 | 73.9 |
| Linear, on the features that stand out | 55.9 | 56.3 | 54.0 | 71.4 |
| The same with logistic loss (scikit-learn) | 56.6 | 56.2 | 54.8 | 73.1 |
| Lasso (scikit-learn) | 51.6 | 54.6 | 55.9 | 72.6 |
| LightGBM on every feature | 52.1 | 52.4 | 51.5 | 71.2 |
| **Linear, each feature penalised by how little it differs** | 56.6 | 56.7 | 55.7 | 73.4 |

I expected the clusters to win everywhere, as they did in the models. With a faint leak they have
too many weights for 500 runs. The last row replaced the third (fe9f2e9), and the audit reports the
best of it and the first two. It does without the old likelihood ratio, which modelled a feature by
its posts' earshots: on apertures those are not what a post hears.

| Other idea | Result |
|---|---|
| Pair posts up to four ranges apart, though they share no station | Evenly spaced posts went from 50.7% to 54.3%. Which neighbours hear in one slot says where apertures are heard. Kept. Six ranges added 0.5 |
| A count's phase against the quantum that 256 packings give it (79 frames) | 60.1% against 60.6% without. Dropped |
| Bends in every feature, not only the logarithms | No gain |
| Counts for each quarter of the run | They found the leak below |

## A crash is not masked

The models kept a failed rover down for the whole run. Real ones crash in the middle, and the masks
were drawn once a run, so a step in a post's rate showed through them. One rover matters only where
rovers are few. From 300 runs, random posts named a chokepoint 34% of the time, where the models had
10 to 16%, although their estimate of the density was poor (r = 0.11). The schedule then gained shares
that change within a run (f677484), which brought it to 19.5%. The leak still adds up: 40% from 3,000
runs and 68% from 13,000, though the lasting mask was meant to stop that. Only the fence does.

## The masks matter less than I thought

`no-masks` had to be caught as a control. On two meshes it raised the score by only 1 to 3 points
(random posts 68.6% to 70.5%, spaced 53.6% to 54.5%, at 400 rovers), and by nothing from rim to rim:
logarithms and shares undo most of what the masks do. It shows clearly in one run's crash, which
random posts placed 47% of the time against 22%. The test uses that.

## What a verdict means now

An exact schedule fails on any significant difference, as before. Apertures always differ a little,
and with paired runs the audit sees it even at 51%. So there is a fourth verdict, `faint`: within the
promise's 55%, exit 0, with the clue and the accuracy on pooled runs beside it.

My first rule called any difference a leak once the upper bound passed 55%. Two canyons
then got `leak` at 54.1%, with bounds of 52.2 and 55.9, which the runs did not show. A leak now needs
the lower bound, and the audit plays on to 4,000 and 16,000 runs before it says `inconclusive`
(5e7a66e). Three looks make a false pass likelier than 5% for a mesh that sits right at the limit.

## Apertures against planned places

Planned places were kept until apertures had been measured on posts along the floor. With a chain of
posts, planned places were told apart 100% of the time, and apertures 53%; random posts scored 62% on
the first tuning. That decided it. On chokepoints the two are level at best: from 300 runs, planned
places gave 14% to random posts and 21 to 24% to pairs and clusters, and unfenced apertures give 19.5%
and 23 to 28%. The older rival saw no crash in the middle of a run, so its figures are the kinder.
With the floor fence it is chance.

# What an audit may conclude

**Problem.** The promise is one number: at most 55%. But a leak that gives 52% on one run gives near
certainty on a thousand, and a rival has as many runs as it likes. A verdict from the accuracy alone
would pass such a leak, and with few runs it would fail a perfect system.

## Options

| Rule | What it does |
|---|---|
| Best accuracy at most 55% | Passes the 1% bias at one post, which scored 54.7% at 200 stations |
| Best upper bound at most 55%, else fail | Calls bad luck a leak. The first audit of real taps scored 53.3% on 1,344 runs, bound 55.5%, with no feature differing. It also passes any leak under about 53% |
| The bound for a pass, a significance test for a leak, and a third verdict between | Chosen |

A leak is any classifier whose held-out odds separate the meshes, or any feature whose mean or spread
does, at a total risk of 1 in 1,000. The odds carry more than right-or-wrong guesses do, and the test
of single features can use the training runs too. It is also what names the post.

`inconclusive` exits 1. A script that treats 0 as "shown to be hidden" must not get 0 from ten runs.

## The best of four classifiers

My first plan was a Bonferroni correction on the upper bound. That is the wrong direction. The claim is
that all four are under 55%. The largest of four 95% bounds is at least the bound of whichever is
truly best, so it already covers at 95%. By the binomial, correcting it would have made about 7% of
clean audits inconclusive, in place of 1%. The correction belongs on the claim of a leak, and is there.
No setting is tuned, so there is no choice on the scored runs beyond that maximum.

## Which test for one feature

Welch's t is infinite for a feature that is constant in each mesh, and wild for one that is nearly
always 0, as coincidences are. The point-biserial correlation times √(n−1) is the permutation
statistic: bounded, and about 1 for a single outlier. Its cost is that it cannot pass √n, so with 15
runs of each mesh it names nothing, however plain the leak.

## Pooling

Summing odds over a pool also sums any offset in them, until every pool is called the same mesh and a
real leak shows as 50%. The pooled rival subtracts the mean of all scored odds, which needs no label.

For the questions about one fleet (earshots, chokepoints and so on) I first wrote two-fold
cross-validation with a permutation test inside each fold. With linear learners the two folds' scores
are nearly the same inner product, so their sum varies more than the shuffles do and the test would
cry leak too often. One split, 8 fleets to train and 16 to score, makes the shuffle exact.

The risk there is 1 in 100, not 1 in 1,000. With 4 ladders among 16 fleets, the `aloha` control
estimated depth to 4 hops against 20 for chance, and still got only p = 0.0003, over its share of the
smaller risk. A test that a perfect attack cannot pass shows nothing.

## How it behaved

The full table has 64 audits in which nothing should leak: 60 simulated and 4 on real processes. All
passed, with best scores from 49.3% to 52.5% and no feature flagged. So the normal approximation behind
the feature tests raised no false alarm on some 1,000 to 4,400 features at a time. The simulated
figures without planned places, and the one at 800 stations with them, are from commit dd1be92, and the
rest from 2dfd215.

The inconclusive audit of real taps above was not topped up until it passed. It was recorded afresh on
later code, at a size fixed beforehand (1,519 runs of each mesh), and scored 51.6%.

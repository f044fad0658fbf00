# An epoch that was forced with `--catch-up` split the fleet

Known since 0.2.0, and shown on processes by an independent test of epochs, by a model: known-43-forced-epoch-splits-fleet. One relay was given an epoch just before its first run.
The border between the epochs crept along the fence, and under 38 of 40 rovers committed in 13 runs.

**Cause.** `--catch-up` says that the others have the epoch, and nothing checked it. A station passes on the epoch that it is in, and each neighbour that hears of it changes over at once.

**Fix.** If the station has just played a run with the fleet and the epoch has begun, the claim is false, and `rekey` refuses. With a run or more left, the operator may be going round
all the stations, so it is taken. On a fence with under four runs left, the station then withholds the announcement until a run of the new epoch is decided.
Any other station that is given `--catch-up` does so from the first run on. Without that, a relay that was forced while it was stopped cost a fleet of 8 rovers four runs.

**Tests.** `an_epoch_that_is_forced_on_one_relay_does_not_cut_the_fence`, and `an_epoch_that_is_forced_on_nearly_all_reaches_the_rest_once_it_has_committed`.

**What is left.** A stopped station has no such evidence, and passes the epoch on until its first run, perhaps only part of the way. A test that is expected to fail shows that. So does one with no fence, or with four runs or more left for an announcement that needs more.
A station that withholds an epoch which nobody else gets is out of the fleet until the next one.

# `rekey` judged a take-back by an epoch that had ended, and named that one

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Epoch 2 took epoch 1 back, halved the period and retired a rover. Epoch 3 took epoch 2 back, with `--taken-back-has-begun 2`. At the retired rover, which was still in epoch 1,
`rekey` refused it and advised `--taken-back-has-begun 1`. That would have given the fleet a wrong calendar.

**Cause.** The check for a leap took the station's own calendar for the fleet's, though the new epoch names a later one that the station never got.

**Fix.** A station that lacks such an epoch refuses only if it has just played a run with the fleet. Otherwise it warns that it cannot tell.

**Test.** `a_station_that_lacks_the_epoch_in_force_does_not_judge_its_take_back_by_an_earlier_one`, seen to fail without the fix. Its control is a station that is with the fleet, and still refuses a leap.

**Cost.** A take-back that is made wrongly for a second time gets only that warning at a stopped station, which lacks the first.

# A station that missed an epoch by hand being brought forward stayed out

**Found by** an independent test of the operator's tools. Every station held an epoch by hand for run 500. An announcement brought it forward to run 4 while one rover was away, and that rover stayed out until run 500.

**Cause.** Each epoch by hand has its own key for the notice, and a station tried only that of the epoch in force.

**Fix.** It also tries the key of an epoch by hand that waits. That notice has a sync word of its own, so on a real radio every second search between runs listens for it.

**Test.** `known_issue_a_rover_that_missed_an_epoch_by_hand_being_brought_forward_catches_up`, in `tests/epochs/stolen.rs`. The search on a modem was not played.

**It is fixed only in part.** That test allows 15 runs, and failed in CI and in two of three replays. The rover now hears the notice only by chance. We tried keeping a station that has no clock in its own epoch, in place of trying each in turn. Then 14 of 15 plays passed, and the rover came back in about run 7, 11 or 15. So something else recurs every four runs, and we took that change out again. The test cannot be expected to fail, since it often passes, so it runs only with `--ignored`.

**Cost.** While an epoch by hand waits, a lost station searches half as often for each notice.

# A station that missed an epoch by hand being brought forward stayed out

**Found by** an independent test of the operator's tools. Every station held an epoch by hand for run 500. An announcement brought it forward to run 4 while one rover was away, and that rover stayed out until run 500.

**Cause.** Each epoch by hand has its own key for the notice, and a station tried only that of the epoch in force.

**Fix.** It also tries the key of an epoch by hand that waits. That notice has a sync word of its own, so on a real radio every second search between runs listens for it.

**That fixed it only in part.** In the stand-in the rover came back in run 7, 11, 15 or later, and one that had been switched off got no clock at all, as an independent test of the fixes found. Keeping a station with no clock in its own epoch did not cure it.

**The second cause.** A station that the channel refuses tries each of its epochs, and settles down to overhear once it has tried them all. Only a refusal counted as a try. The channel seats the epoch by hand, whose time then shows that it has not begun, so the station left its seat five times a second for ever. A refusal in other words, for another epoch, also cleared the count.
Now every epoch that it leaves counts as tried, and only a new answer for the epoch in force clears the count.

**The third cause.** The new test then still failed four plays of six. The channel lets a station that has had a seat wait 2 s for others to follow it into its epoch. The try of the epoch by hand was such a seat, and a stray asks again every second, so it was deaf for two seconds in three. That was what recurred every four runs. A station that has been refused for an epoch no longer waits again.

**Tests.** `a_rover_that_missed_an_epoch_by_hand_being_brought_forward_catches_up`, which failed only in some plays, and `so_does_one_that_was_switched_off`, which was seen to fail without the second fix. Both are in `tests/epochs/stolen.rs`. The search on a modem was not played.

**Cost.** While an epoch by hand waits, a lost station searches half as often for each notice.

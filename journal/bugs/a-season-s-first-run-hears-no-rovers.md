# A rover that aborted a season's first run said that it heard no rovers

**Found by** a check from outside, by a model. A rover on a fence was cut off as the votes began, and said `too-few-votes` with `rovers_heard: 0`, though all 12 had entered.

**Cause.** The report counted the motion's members and claims. A season's first motion has no members. The count was also short wherever a motion left an entry out, or put a claim off.

**Fix.** The drafter sends the number of entries that it heard beside the motion, as it does when it can draft none. That is one or two bytes of the spread.

**Test.** `a_rover_that_aborts_a_season_s_first_run_knows_how_many_were_heard`.

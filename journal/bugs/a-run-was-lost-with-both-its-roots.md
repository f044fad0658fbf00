# A run was lost if the roots of both its attempts died in it

The example `phases` lost 1 run of 48 this way when [the two attempts](../two-attempts-and-an-endorsement.md) were new, and a model's review of 0.4.0 noted that 0.3.0 had let the root fail at any moment.

**Cause.** Only a root drafted, and there is no third attempt.

**Fix.** The second root's neighbours are deputies. Each keeps all that it hears in the second gather, and drafts as the spread begins. It proposes that draft once two periods have brought
no news and no frame from a holder of a whole motion, and two more for each neighbour that is nearer the centre. A later proposal beats an earlier one that is still in pieces.
A deputy mostly holds just what the root held, so its motion is the same, and a root that dies with the motion half sent costs only the wait. Right answers never rested on who drafts.

**Tests.** `a_run_commits_although_each_attempt_loses_its_root`, and `a_run_commits_whenever_the_second_root_falls_silent_too`, which tries every period of the second attempt on both layouts. Both failed without the fix.

**Cost.** No air time. A proposal's attempt takes 4 bits where it took 1, out of the frame's padding. A few more relays draft, in runs that need a second attempt.

**Not taken.** Neither was built. Deputies in the first attempt could split the endorsements between two motions, and relays that hold one take no part in the second.
A third attempt costs 0.3 s of air, renumbers the runs of some fleets, and falls to a third fault.

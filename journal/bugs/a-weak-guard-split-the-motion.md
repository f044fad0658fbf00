# A guard with a poor antenna split a run between two motions

**Found by** an independent test of the air, by a model, as `weak-guard-splits-the-motion`. One guard near the centre of a `floor` fence lost half of its frames. About one run in 25 had two motions, and up to 40% of the rovers aborted.

**Cause.** Two rules took a fixed silence for a failure, however poor the link. Four silent periods were a gap, so the first root dropped a good motion. In the second attempt two silent periods were the root's end, so a deputy
spread its own draft beside the root's. Over the poor link it had missed some entries, so the two differed. The weak relay can be at either end of the link: in the run that we traced it was the second root.

**Fix.** A relay notes the most periods that each neighbour has taken to be heard in this run's namings, roll calls and gathers. Both rules wait that many times longer for that neighbour, up to six. No plan changes, so posts hear what they did.

**Tried and failed.** "Have a relay that lost frames of the roll call wait longer for a silent neighbour" went by the relay's loss over all its links. A sound deputy beside a weak root then still took over.

**Tests.** `a_guard_that_loses_half_of_its_frames_takes_that_for_no_gap` and `a_second_root_that_loses_half_of_its_frames_splits_no_run`. Both were seen to fail without the fix.

**Measured** in the simulator on two `floor` fences of 11 km with 300 rovers, with each of the ten relays nearest the centre weak in turn. The same 500 runs had at least two with rovers that aborted before, and none after.

**Cost.** No air time. Over a poor link, a real gap or a dead second root is noticed later. A turn that carries an announcement counts as a lost frame, so the same holds while one spreads.

**Not changed.** On a `floor` fence with no loop, `Lookout::has_way_round` takes the other row of guards for a way round. A real failure beside a guard can then cost the first attempt, though not the run.

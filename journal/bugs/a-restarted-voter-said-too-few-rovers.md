# A rover that restarted late in a run said `too-few-rovers`, with a quorum heard

**Found by** an independent test under load, by a model.

**How it showed.** With no fence, a rover voted, was killed, and started again just before the guard slot. The others committed. Its abort said `too-few-rovers`, with 9 heard and 6 needed.

**Cause.** The reason comes from asking whether the entries make a motion on the station's book. After such a restart the book is that run's own motion, on which none can be made.

**Fix.** A station whose book is of the run has had the motion, so its reason is `too-few-votes`.

**Test.** `a_rover_that_restarts_with_a_runs_motion_does_not_say_that_too_few_entered`, which failed without the fix.

**Cost.** None.

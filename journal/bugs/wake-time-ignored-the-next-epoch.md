# `next_run.starts_at` ignored the next epoch's timing

**Found** by an independent test of the leads on loss, by a model, on 0.3.0: in `wake-time-before-an-epoch` it was seconds late for the
first run of an epoch with another period.

**Cause.** It added the present epoch's period, whatever epoch the run belonged to.

**Fix.** It is null for the first run of an epoch with another timing or shift.

**Tried first.** I worked the time out from the next epoch's calendar. It was 8.0 s late in the same case, since the stand-in's channel
starts such an epoch at once. A station cannot know which its radio does.

**Test.** `the_status_tells_when_the_next_run_starts_even_after_a_restart`. **Cost.** A sleeping computer stays awake for one period.

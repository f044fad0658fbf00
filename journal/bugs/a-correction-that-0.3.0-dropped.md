# A correction that 0.3.0 had dropped was called `counted`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Under 0.3.0, a rover had 100 counted and took a correction of 30 for a new season's first run. After an upgrade, the correction was `counted` in a run whose tally lacked it.

**Cause.** At a new season, 0.3.0 took the old tally off and stopped at zero. It kept no note of what that dropped, so the fate took the correction for held.

**Fix.** A correction is `unknown` if a commit of format 5 that [may have begun a season](a-season-that-0.3.0-closed.md) comes before any run that is known to have counted it. It is not `lost`, since other inputs of its time may have borne all or part of it, and a client would then send it again.

**Test.** `a_correction_that_format_5_may_have_dropped_…`, which fails without the fix.

**Cost.** A correction of 0.3.0 that did count can be `unknown` on a sound disk: if it was taken in a season's first period, or if its rover was excluded from a run before it counted and a season has begun since. Only its key shows that it was a correction, so a client must ask with that.
A fleet that has had a new season reads one more outcome for each fate.

**A wrong guess.** The first draft looked for that outcome with no bound, and never ended on a store in memory, whose list of runs has no end.

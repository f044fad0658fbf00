# An idle run refused a change

**Found by** an independent test of the hiding, on real processes.

**Seen.** Base camp's rover restarted as a run began, and was then given a relay's theft. That was refused only in the twin with no other rover on, so posts heard the relay fall silent a run later there.

**Cause.** A run that no rover has entered is idle, and a rover is told nothing of it. So the rover had no last commit, which the commands take for a stalled fleet.

**Fix.** A rover notes the commit of an idle run as a relay does. Its clients are still told nothing.

The seeded twins had missed it, since they dropped any command that one twin refused. They now fail on that unless a recovery is awaited, and restart base camp's rover too.

The same test then restarted that rover once more, after the run. The commands then go by its saved outcome, which is an abort for an idle run. They now know such an abort by its report, and take it for a commit.

**Cost.** None.

**Tests.** `the_operator_s_rover_sees_a_run_commit_…` and `a_rover_that_restarts_after_a_run_that_no_rover_has_entered_…`.

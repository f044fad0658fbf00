# `result` said of an old census that it had no members, once rovers were retired

Found by an independent test of the clients, by a model (`census-shown-as-empty`).

**Cause.** It compared the run's excluded rovers with today's number of rovers.

**Fix.** It reads the run's own `count`, and nothing of today's roster.

**Test.** `an_old_result_reads_the_same_after_rovers_are_retired`. It costs nothing.

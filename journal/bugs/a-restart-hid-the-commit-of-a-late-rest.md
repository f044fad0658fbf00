# A restart hid the run that committed a late rest

**Found by** seasons 301001023 and 301001031.

**How it showed.** A longer period was due with run 5, and run 6 committed it. A rover told run 6 as `committed`, was restarted, and from then on said `no-record`.

**Cause.** A station dates a rest from the first run that it sees in the new epoch. A start between two runs first sees the deadline of the last, which was of the old epoch. The API then took that number for a rest's.

**Fix.** A run that was under way or over at the station's first reading falls under the operator's signed bounds, which call no run a rest.

**Test.** `a_rover_that_restarts_after_the_late_commit_of_a_rest_keeps_that_run`.

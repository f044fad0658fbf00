# The status told of a commit before its deadline

**Found by** an independent test of a survey's work by the manual.

**How it showed.** In a run's last silence, `result` said `pending`, while `last_commit` in the status already named that run. So `fleet stolen --wait` could return for a run that an export did not have yet.

**Cause.** A station knows the decision when that silence begins, and the status gave it with no look at the deadline.

**Fix.** The node keeps its last two commits, and gives the newer only once its run is over.

**Test.** `the_status_names_a_commit_only_from_its_deadline_on` fails without the fix.

**Cost.** A node holds one more heading.

# A cursor passed for another archive's

**Found by** season 302001005. A rover with a full disk told one run late, and its gateway lost its state meanwhile. That run was never published under `runs/`.

**Cause.** The broker and the history each note how far they have the gateway's archive, by a count and a digest of the last report. The old archive lacked that run and had another twice, so the new one matched at that place. This was read from the season's record, whose archives were gone.

**Fix.** The digest is chained through all the reports. An archive of an earlier release starts the chain from its last.

**Test.** `no_place_is_in_two_archives_that_differ_before_it`.

**Cost.** 100 bytes a report. A gateway that has lost its state more often publishes its runs again.

# An abort's reason made a relay pass for one with the snapshot

**Found by** a sweep of faults that judged the run after them.

**Seen.** The relays at the centre missed a commit. The next run aborted for too few relays, and the one after it counted 430 or 632 of 800.

**Cause.** A root that had the last run's text asks for no retry. That text may be an abort's reason, which brings no snapshot. The snapshot then took the rows' time in the quick gather. Relays treat both kinds of text alike, since in a recovery a rover decides which there is, and posts hear a retry.

**Fix.** Every text says how many relays entered, and no rover bears on that. One with under a quorum no longer counts as the last run's text. So the next run has a root that had a real one, or plays the retry, which has time for the snapshot and the rows.

**Cost.** The run after such an abort may play a retry that it did not need.

**Left.** The reason of a recovery that is still waiting must count like a proposal, or posts would hear that a rover was on.

**Test.** `a_root_that_has_had_only_an_abort_s_reason_fetches_the_snapshot_in_a_retry`.

# A backup could not close a season

**Found by.** An independent test of the operator's tools.

**Seen.** A backup that was made during `fleet season --wait` answered the next season's command with exit 0, and closed nothing.

**Cause.** A request that had never been told was taken for this one, however old.

**Fix.** The command cannot tell, so it says that once and fails. Its repeat closes the season.

**Cost.** A killed `season` whose change has taken force exits 2 at its repeat.

**Test.** `repeats::a_copy_that_was_made_during_a_wait_says_so_once_and_then_closes_the_next_season`, in `tests/epochs`.

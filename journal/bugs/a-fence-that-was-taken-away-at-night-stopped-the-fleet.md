# A fence that was taken away at night stopped the fleet

**Found by.** An independent test of other tests' leads.

**Seen.** The relays committed the change alone and fell silent. No rover ever learned of it.

**Cause.** Nothing required a rover to see that commit.

**Fix.** A proposal names such a change only if a quorum of the rovers have entered, as the next run needs anyway.

**Cost.** That change waits for the rovers, and lapses if they stay off. Posts then learn that they were on, as the fence ends.

**Test.** `refusals::a_fence_is_taken_away_only_while_the_rovers_are_on`, in `tests/epochs`.

# A rover slept through the end of a rest

**Found by** two of 200 seasons. A fleet that played every fourth number went back to playing all. A rover that had missed the change lost up to three runs, and so did a relay.

**Cause.** It did not listen in a number that its own epoch rests in. Its search covered only the time between runs.

**Fix.** On a fence, a station that has not just committed a run listens to the beacon in those numbers too. Its log steps through the rest only after that, so it can still play the run.

**Cost.** One beacon of listening in each such number, until it commits. **Test.** `a_rover_and_a_relay_that_have_missed_the_end_of_a_rest_…`.

# A sleeper that had missed a change of timing was not told to stay awake

**Found by** reading the code, as a known issue of 0.12.0.

**Cause.** A station that has not heard its fleet listens between runs for the notice of another timing. Its status gave `starts_at` all the same, so its computer was switched off for just that time.

**Fix.** `starts_at` is null during a search, which the manual already reads as "stay awake". The gateway and the commands take the time from `expected_at` meanwhile.

**Test.** `a_rover_that_has_not_heard_its_fleet_is_told_to_stay_awake_while_it_searches`. It was written with the fix, and not played without it. No test plays a sleeper through a change of timing.

**Cost.** A sleeper that is out of reach stays awake for at least every other period, since a restart clears its count of lost runs.

# A power cut in the first start left no mark

**Found** by reading, and listed as a fault of the first start after an upgrade.

**Wrong guess.** We killed a station at each of the 16 syncs of that start, and it had a mark after every one. The hole was in the very first start of any folder, at its seventh and eighth sync.
A quorum that was switched on together, and lost power just then, would have waited for every station.

**Cause.** The start removed `identity/never-started`, which is the proof that a blank mark is true, and wrote the mark some syncs later.

**Fix.** The mark is written first.

**Test.** `a_voter_that_loses_power_at_any_sync_of_its_first_start_has_a_mark`.

# A relay could garble a tally

**Found by** an audit of what a thief gets. It was a known issue of 0.15.0.

**Seen.** One flipped bit in a sealed row gave its rover a random tally, and the run committed with it.

**Cause.** Rows are enciphered with no growth, so every block opened.

**Fix.** [16 check bits](../a-row-with-a-wider-salt-and-a-check.md) under the cipher, which also has the cost and what a thief can still do.

**Tests.** `a_row_that_a_relay_has_garbled_does_not_open` flips each bit of a member's row and of an absent rover's. `a_garbled_row_stops_results_only_until_its_rover_is_back_or_its_season_ends` has the ways on.

# A fleet in one camp lost the run when two of its cells closed

Found in 0.4.0 by an independent test of the air, by a model: `camp-loses-its-seats`. Two relays died after the entries, and the camp of 40 still had a whole cell, but no rover committed.

**Cause.** A rover stopped at two seats, and a camp has three or four cells. The cell that was left had seated fewer than a quorum.

**Fix.** Where one cell has time to seat the whole fleet, a rover seeks a seat in every cell. In a larger fleet no camp's votes are needed, and its rovers commit by hearing the decision.

**Test.** `a_fleet_in_one_camp_commits_by_any_one_cell_that_is_left_after_the_entries`, which failed without the fix. The case then has 320 commits of 320.

**Cost.** No air time. In such a fleet a rover stays awake to the end of the entries, and answers more polls. What a post hears in a contest or a poll does not depend on who takes part.

# A camp with one cell, or whose listener died, lost members

Found by an independent test at the brief's size, by a model. In `known-12-camp-with-one-cell` 3,923 of 4,000 were members, with no fault.
In `known-12-listener-dies-with-its-entries` the rovers that one listener had seated were excluded.

**Cause.** The entries were sized for 1.8 cells a camp, with no time for second seats. So a rover near a crowded cell stopped at one.

**Fix.** The phase has two passes of the old length, and the ceiling rises anew in each. A camp with one cell uses both for first seats. Any other takes second seats in the second.
The cases then had 4,000 of 4,000, and 24 of 24.

**Tests.** `a_bare_quorum_in_full_camps_with_few_cells_commits_with_everyone`, and `a_camp_is_counted_although_any_listener_dies_with_its_entries`.

**Cost.** The entries take twice as long: 108 ms more for 800 rovers on 30 km.

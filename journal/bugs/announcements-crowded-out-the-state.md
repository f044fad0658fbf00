# A rover that had missed a run aborted the next while an announcement travelled

**Found by** the fault test of a whole season, in about one seed of twelve. A rover that was back in time was a member of a run, and aborted it with `fetching-book` while all others committed.

**Cause.** Such a rover needs the algorithms' state in the motion, and the deputies get that only from rovers' parcels. An announcement outranked the state. When every rover that had a grant also had a long announcement, no turn was left for it. A state of one piece already went ahead of the book, but only if a book was under way.

**Fix.** A state of up to three pieces always goes first. One piece was tried, and was too few for a fleet with orders.

**Cost.** Up to three turns of each cell's parcels while an announcement travels, and a few repeats.

**A longer state** waited for the announcement, since it would have delayed a theft. The parcels and the gather now have time for both, and the state goes first: `a_rover_that_has_missed_a_run_gets_a_long_state_beside_a_long_announcement`. In a fleet of a few large camps they likewise have time for a sender's orders ahead of the book, so a long order no longer misses an epoch's first run: `so_it_does_a_long_one_from_one_of_five_camps` was an expected failure. That costs such fleets about four turns of each cell. A fleet goes without if its period does not hold two runs, or if an invitation would last over 0.1 s longer, as on a slow radio: its fence was laid for how far a rover drives meanwhile.

**Test.** `a_rover_that_has_missed_a_run_commits_the_next_though_an_announcement_fills_the_parcels`. With the announcement at only one rover it passed without the fix.

## A rover that brings an announcement itself

The season still failed so in 4 seeds of 74, though its state is short.

**Cause.** A rover that lacks the state left its cells' parcels to the others, unless it had an announcement. One that has restarted, or was given a change and then cut off, takes its announcement for news. In a small fleet it then won every cell, and nobody handed in the state.

**Fix.** Such a rover asks for the parcels in only every second cell, and in none if the root has its announcement.

**Cost.** For one run its announcement has half of its cells.

**Left.** A rover that has one cell, and news, still takes that cell. Otherwise one that is there for every second run would never bring a theft.

**Test.** `so_does_one_that_brings_an_announcement_itself`. Without the fix, two of its six layouts failed, in a version that also had an order under way.

## A rover that has no book

One more seed lost a whole run after two power cuts. The relays had no book, and a rover that had lost its store won the cells for an announcement, since one that has waited ranked with a book that is three runs old.
It now ranks below every book if its rover has none, at no cost. `a_rover_with_no_book_leaves_its_cells_…` failed before the fix. The season's record does not show who had the cells, so only that test shows the cause.

# A rover that had missed a run aborted the next while an announcement travelled

**Found by** the fault test of a whole season, in about one seed of twelve. A rover that was back in time was a member of a run, and aborted it with `fetching-book` while all others committed.

**Cause.** Such a rover needs the algorithms' state in the motion, and the deputies get that only from rovers' parcels. An announcement outranked the state. When every rover that had a grant also had a long announcement, no turn was left for it. A state of one piece already went ahead of the book, but only if a book was under way.

**Fix.** A state of up to three pieces always goes first. One piece was tried, and was too few for a fleet with orders.

**Cost.** Up to three turns of each cell's parcels while an announcement travels, and a few repeats.

**Left.** A longer state still waits for the announcement, since it would otherwise delay a theft.

**Test.** `a_rover_that_has_missed_a_run_commits_the_next_though_an_announcement_fills_the_parcels`. With the announcement at only one rover it passed without the fix.

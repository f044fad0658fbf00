# A proposed ground left a gap in a ring

**Found by** an independent test of the planner.

**Seen.** For rovers round a ring, `plan` proposed a ground with a gap, and warned of the rovers that were off it.

**Cause.** Branches are added until every rover is within 1.6 ranges of a line. That suits a camp beside the floor, but round a ring two ends then stop up to 3.2 ranges apart.

**Fix.** Two ends so near each other are joined if rovers stand all the way between them, and no line does.

**Cost.** None. **Test.** `a_proposed_ground_follows_a_ring`.

# A visitor never learned an old result

**Found by** an independent test of the fixes to old results.

**How it showed.** With no fence, a rover was off for 43 runs and then on for one run in three. In 20 visits it never got an order to all from its absence.

**Cause.** Neighbours hold 32 results, and read older ones back after the run that asks for them. They dropped those after one run with no ask.

**Fix.** They keep them until the ask itself is 768 runs old. Holding all at all times would be simpler, but a station's memory would then grow for five days.

**Test.** `a_rover_that_visits_for_one_run_in_three_learns_old_results`, which failed before.

**Cost.** A neighbour that has been asked holds up to 768 packed results for that long, as every rover on a fence does.

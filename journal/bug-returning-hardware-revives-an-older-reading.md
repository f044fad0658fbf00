# Hardware that comes back can revive an older reading

**Found by** an independent test of the ledger's fixes, by a model, from a limit that [an earlier fix](bug-returning-hardware-chose-the-wrong-reading.md) records. It is open, and no fix has been tried.

**How it showed.** On real stations, a rover was replaced and the epoch was then taken back. The runs after that counted a reading of 6 in two cases:

- The earlier hardware took 6 after the replacement had begun. The replacement later took 9, and had it counted.
- The row had 5, and the earlier hardware had an uncounted 6. The replacement later took 5, and had it counted.

Without the 6, the runs counted 9 and 5.

**Cause.** A row does not say when its reading was given. `Ledger::settle` takes the other machine's reading only if it differs from the kept row's, and its own is from before the replacement began.

**Tests.** `known_issue_of_two_readings_during_a_replacement_the_later_stays` and `known_issue_a_replacement_s_reading_stays_though_it_equals_the_row_s`.

**Cost.** Runs count the older reading until the rover is given another, so set each reading again after the return. Tallies are not affected.

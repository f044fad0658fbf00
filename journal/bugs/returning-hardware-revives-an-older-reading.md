# Hardware that comes back revived an older reading

**Found by** an independent test of the ledger's fixes, by a model, from a limit that [an earlier fix](returning-hardware-chose-the-wrong-reading.md) records.

**How it showed.** On real stations, a rover was replaced and the epoch was then taken back. The runs after that counted a reading of 6 in two cases:

- The earlier hardware took 6 after the replacement had begun. The replacement later took 9, and had it counted.
- The row had 5, and the earlier hardware had an uncounted 6. The replacement later took 5, and had it counted.

Without the 6, the runs counted 9 and 5.

**Cause.** A row does not say when its reading was given. `Ledger::settle` took the other machine's reading only if it differed from the kept row's, and its own was from before the replacement began.

**Fix.** Nothing chooses between two readings any more. The inputs of earlier hardware are [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md), so it comes back with the row's reading, unless it has taken one since the other's last run.

**Tests.** `of_two_readings_during_a_replacement_the_later_stays` and `a_replacement_s_reading_stays_though_it_equals_the_row_s`, which were the expected failures.

**Cost.** An uncounted reading of the earlier hardware is `lost`. Sent to it again, it is refused as `superseded`, since the other may have taken a later one.

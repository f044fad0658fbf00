# A tally of which nothing was known passed for one of totals

**Found by** two independent tests of totals and keys.

**How it showed.** After a lost disk in a fleet with short rows, a late total of 1,000 undid a correction to 100. After a log that was lost on 0.15.0, a total hid additions. If that log was lost again, a key with no date counted twice.

**Cause.** Those rows have no [makeup](../totals-beside-additions.md#the-design), which read as "totals alone". The rover's next row then said so for certain. We had [chosen that](../totals-beside-additions.md#what-it-costs), so that no writer of totals would be stopped, and guarded undated keys by a special case that lasted for one gap.

**Fix.** Such a tally is taken as mixed, unless the trace of the very log that wrote the row says what it had. The conversion does the same for a log that had a gap in this season, or whose inputs do not add up to its tally.

**Cost.** A writer of totals alone is refused once at such a rover, and must send the `revision` of the refusal. Its history and the one with the correction leave the same row, so one of the two had to give way.

**What stays.** With no fence, a row keeps its salt only for the 64 latest terms. One of 0.15.0 without a salt cannot be told from today's. That was read, and not played.

**Tests.** `a_late_total_undoes_no_correction_on_short_rows`, `a_total_hides_no_addition_from_before_the_upgrade`, `so_may_the_rows_that_go_on_from_it` and `a_tally_that_goes_on_from_a_lost_log_…`.

# Base camp's days, ages and places were guesses

**Found by** independent tests of base camp and of the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| With a full disk at base camp, "season 0 found 7", exact, where it had found 100 | Every run after the last rows was taken to be of their season | Such a run is never exact, and is of no known season once the total has fallen. The gateway fetches rows before it saves their run |
| A computer that booted with an old date put samples 30 days back, exact | Every time was believed | Days cannot go back. The shorter stretch around such a step is dated by the runs beside it, and is not exact. The console raises an alarm |
| A position stayed fresh for 9 hours after the clock stepped back | Its age was by the wall clock | It is by the time since boot |
| A posted battery was reported for ever | It gave way only to a file | It ends after an hour by either clock |
| A report had the fix of the run before | It was made before the radio gave the run's first fix | It is made again then |
| A record was mapped where its rover had driven to | It had the position of its last byte | It has that of the run in which it was filed. A place says whether the rover had a clock then |
| A secret's file with a space or a byte-order mark locked everyone out | Only the line's end was dropped | Both are |

**Left.** A computer whose clock is wrong from the first run on, or that steps ahead for good, is believed. With a real radio a run's number gives its time, but the history does not know the calendar, and a virtual clock has none. `known_issue_no_day_is_exact_after_a_clock_has_stepped_ahead_for_good` shows it.

**Tests.** `no_day_is_exact_that_a_wrong_clock_or_an_unseen_season_may_have_changed`, `a_stretch_that_is_out_of_step_is_found_…`, `test_a_report_has_the_fix_of_its_own_run_and_a_record_that_of_its_filing`, `test_a_secret_s_file_may_have_a_mark_and_spaces`, `test_what_a_client_has_posted_ages_whatever_the_clock_does`.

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

**A clock that is wrong throughout.** One that was wrong from the first run on, or had stepped ahead for good, was still believed, since nothing in the history contradicts it. But on a real radio a run's number gives its time.
So the station now saves that time with the run, and gives it as `started_at`. Its status has `clock_error_s`, from which the gateway raises an alarm. A rover raises none, since most have no need of the time of day.
A date before 2026 is not believed, so a modem on a bench that counts from 0 keeps the computer's dates.

Checking the times against the runs' spacing was weighed and not built. It misses a clock that is wrong from the start, and the stand-in's clock can be held for any time.

**Left.** The stand-in's run numbers give no date, so there the computer is believed, as it is for runs from before 0.16.0. `known_issue_no_day_is_exact_after_a_clock_has_stepped_ahead_for_good` shows it.
While the alarm stands, an order that is taken before the gateway has reached its rover is dated as if given when the rover is back.

**Tests.** `a_run_on_a_real_radio_is_dated_by_gps_time_and_base_camp_is_told_of_its_wrong_clock`, `no_day_is_exact_that_a_wrong_clock_or_an_unseen_season_may_have_changed`, `a_stretch_that_is_out_of_step_is_found_…`, `test_a_report_has_the_fix_of_its_own_run_and_a_record_that_of_its_filing`, `test_a_secret_s_file_may_have_a_mark_and_spaces`, `test_what_a_client_has_posted_ages_whatever_the_clock_does`.

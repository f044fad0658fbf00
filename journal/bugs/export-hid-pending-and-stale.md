# A table left out what the station could not show yet, or could not vouch for

Found by independent tests of the clients and of the leads on loss, by models.

**How it showed.** Outcomes that waited for a full disk were exported as `no-record` (`export-calls-pending-no-record`). A stopped station that had lost the
note of its last deadline was exported one run short, in silence (`export-drops-the-last-run`). `result --csv` dropped `stale` (`stale-csv`).

**Cause.** A history had only settled runs, and the export took all else for a gap or for the future. The table never read `stale`.

**Fix.** A history has the pending runs, and the export gives each a row and a warning, unless another folder has the outcome. A stale row has a
column and a warning. An export from a running station with no clock warns too, since it may end early in the same way.

**Tests.** `a_history_has_the_runs_whose_outcomes_wait_for_the_disk`, `an_export_has_a_pending_row_for_an_outcome_whose_deadline_was_not_noted` and
`a_table_marks_a_latest_run_that_may_be_old`.

**Cost.** One request for each run since the station's last record, up to 10,000.

# An export had a row for every run before the fleet's first

Found by an independent test of leads that earlier tests had left, by a model.

**How it showed.** A fleet with `--first-run 300` played three runs. `result --all --csv` gave 303 rows, and told the operator to add the folder of a station that was
up in runs 0 to 299 (`export-has-rows-before-the-first-run`).

**Cause.** The export began at run 0, and left a gap out only if it was over a million runs long.

**Fix.** It begins at the fleet's first run, if any folder is in the first epoch.

**Test.** `an_export_has_no_row_for_a_run_before_the_fleet_s_first`.

**Cost.** An export reads the identity in a running station's folder too, if it may.

## After a later epoch

Once every folder was in a later epoch, those rows were back. We had thought that a fix needs the run in every identity and announcement, which is a new format. No key depends on it, though, so it is
a note beside `names.json`. `provision` writes it and hands it on from epoch to epoch, `rekey` copies it, and a station that starts in its first epoch writes its own.

A fleet that left its first epoch under an earlier release has no note, and nor has a shared API's folder. The export then begins at the first record, and warns that there may have been earlier runs.
It never makes up a row. `an_export_after_a_later_epoch_begins_at_the_fleet_s_first_run` plays all three.

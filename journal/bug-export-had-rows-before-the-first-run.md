# An export had a row for every run before the fleet's first

Found by an independent test of leads that earlier tests had left, by a model.

**How it showed.** A fleet with `--first-run 300` played three runs. `result --all --csv` gave 303 rows, and told the operator to add the folder of a station that was
up in runs 0 to 299 (`export-has-rows-before-the-first-run`).

**Cause.** The export began at run 0, and left a gap out only if it was over a million runs long.

**Fix.** It begins at the fleet's first run, if any folder is in the first epoch. A later epoch does not record that run, and a station that lacks the first runs may
have missed them. The rows then stay, `--run` leaves them out, and the warning says that the fleet may have begun later.

**Test.** `an_export_has_no_row_for_a_run_before_the_fleet_s_first`.

**Cost.** An export reads the identity in a running station's folder too, if it may.

## What stays open

Once every folder is in a later epoch, the rows before the fleet's first run are back. No fix has been tried: it needs that run in every later identity and announcement, which is a new format.
To begin at the first run that any folder has would hide runs that all of them missed. `known_issue_an_export_after_a_later_epoch_…` shows it.

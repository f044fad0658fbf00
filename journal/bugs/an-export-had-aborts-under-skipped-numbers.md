# An export had aborted runs under skipped numbers

**Found by** an independent test of the operator's tools. A rover was out of reach while an epoch that skips two numbers began. An export of that rover and another had two rows of aborted runs, though the fleet had lost none.

**Cause.** The rover played on by its old calendar, and saved aborts under those numbers. The export left skipped numbers out of its gaps, but not out of its records.

**Fix.** A number that any of the folders lists as skipped has no row. A result outweighs that list, since [a rover can list a played run](played-runs-were-called-skipped.md) for a while.

**Test.** `the_aborts_of_a_rover_on_an_old_calendar_have_no_row_in_an_export`, in `tests/epochs/skips.rs`, and `finds/depot/export-tells-skipped-numbers-as-aborts`.

**Cost.** None.

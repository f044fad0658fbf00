# Run 4,294,967,295 committed with no members

Found at 89fbf0b by a model that did not write the code, in an independent test of the code against what it depends on (`run-numbers-wrap`).

A row keeps a run's number plus 1 in 32 bits, and that wrapped to "never entered". `provision` now refuses a first run near there, and from that run on the drafter makes no motion, so a clock that
gets there all the same aborts runs and changes no row. The test is `a_run_whose_number_does_not_fit_a_row_has_no_motion`.

**Cost.** Nothing, before run 4,294,967,295.

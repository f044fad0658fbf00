# After a lost store, an input of a closed season was called counted by a run of the new one

An independent test of the ledger, by a model, found it by reading the code, and showed it on real processes.
Run 1 counted 7, a season began, and the store was lost. The fate then named run 7, whose sum was 0 (`old-season-input-counted-in-new`).

Only an outcome said where the old season had ended, and that went with the store. The own entry now lists the rover's last counted run of each closed season, at a few bytes a season.
The test is `a_lost_store_leaves_an_input_of_a_closed_season_counted_in_that_season`.

A rover that had lost its own entry too still named a run of the new season. Its row shows that the input was counted, but not in which season, so no run can be named. A recovery now notes from which
run on the seasons are known, and an earlier input is `unknown`, which no client sends again. The test is `a_rover_that_has_lost_every_file_names_no_run_of_another_season`, which fails without that.

**Cost.** The own entry grows by a few bytes for each closed season. A rover that has lost every file says `unknown` of an input from before the seasons that it knows.

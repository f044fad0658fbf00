# On the virtual clock, a stopped station refuses a true take-back

**Found by** a reading of the code, and played by an independent test of epochs, by a model. It is open.

**How it showed.** Every station was given an epoch that doubles the period. One was stopped, and the others began the epoch. Its take-back was made by hand with `--taken-back-has-begun 1`, and a running station accepted it.
At the stopped one, `rekey` said that the first run would start 9600 s too late, since the change "has not begun". It advised making the epoch again without that option, which the running stations refuse.

**Cause.** For a stopped station, `enter_begun_epochs` judges by the age of its key file whether a waiting epoch has begun. The virtual clock runs ahead of the computer's, so the epoch still seems to wait.
`check_keeps_time` then states that guess as a fact.

**Test.** `known_issue_a_station_that_was_stopped_before_an_epoch_accepts_its_take_back`. Its control is `a_station_that_was_stopped_in_an_epoch_accepts_its_take_back`.

**Cost.** The operator gets a false reason and wrong advice. The refusal changes nothing in the folder, and `--catch-up`, which it also names, skips the check. No fix has been tried.

# On the virtual clock, a stopped station refused a true take-back

**Found by** a reading of the code, and played by an independent test of epochs, by a model.

**How it showed.** Every station was given an epoch that doubles the period. One was stopped, and the others began the epoch. Its take-back was made by hand with `--taken-back-has-begun 1`, and a running station accepted it.
At the stopped one, `rekey` said that the first run would start 9600 s too late, since the change "has not begun". It advised making the epoch again without that option, which the running stations refuse.

**Cause.** For a stopped station, `enter_begun_epochs` judges by the age of its key file whether a waiting epoch has begun. The virtual clock runs ahead of the computer's, so the epoch still seemed to wait.
`check_keeps_time` then stated that guess as a fact.

**Fix.** A station that lacks the time takes the operator's word, says so, and enters the waiting epoch, so it goes through both. If its radio's clock then shows that the epoch has not begun, it returns to the one before.
Any other refusal of a leap at such a station says that it lacks the time.

**Tests.** `a_station_that_was_stopped_in_an_epoch_or_before_it_accepts_its_take_back_and_goes_through_both` and `a_stopped_station_that_was_falsely_told_that_an_epoch_has_begun_does_not_stay_in_it`, both seen to fail without the fix.

**Cost.** A false `--taken-back-has-begun` gets a warning at a stopped station, where it was refused. A running station still refuses it.

**A fault of the first version,** which an independent test of the fix found, by a model. It read the operator's word from the calendars alone, so a station that lacked an earlier change of the period entered an epoch that nobody had named.
It must now hold the epoch that the take-back follows. `a_stopped_station_that_lacks_a_change_of_the_period_enters_no_epoch_that_is_taken_back` failed before that.

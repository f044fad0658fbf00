# On the virtual clock, a stopped station refused a true take-back

**Found by** a reading of the code, and played by an independent test of epochs, by a model.

**How it showed.** Every station was given an epoch that doubles the period. One was stopped, and the others began the epoch. Its take-back was made by hand with `--taken-back-has-begun 1`, and a running station accepted it.
At the stopped one, `rekey` said that the first run would start 9600 s too late, since the change "has not begun". It advised making the epoch again without that option, which the running stations refuse.

**Cause.** For a stopped station, `enter_begun_epochs` judges by the age of its key file whether a waiting epoch has begun. The virtual clock runs ahead of the computer's, so the epoch still seemed to wait.
`check_keeps_time` then stated that guess as a fact.

**Fix.** If the new epoch keeps the time of one that waits at a station which lacks the time, `rekey` installs it, and warns that it cannot tell. Any other refusal of a leap at such a station says that it lacks the time.

**Tests.** `a_station_that_was_stopped_in_an_epoch_or_before_it_accepts_its_take_back` and `a_stopped_station_that_is_falsely_told_that_an_epoch_has_begun_warns_and_does_not_enter_it`. Without the fix `rekey` was seen to refuse in both set-ups.

**Cost.** A false `--taken-back-has-begun` gets a warning at a stopped station, where it was refused. A running station still refuses it. With a true one the station is left out until the take-back begins, as it was with `--catch-up`.

**An attempt that lost,** in 32582e2. The station also entered the waiting epoch, so that it went through both. An independent test of that, by a model, found that a command which was then refused had entered it for good,
and that a station which lacked an earlier change of the period entered an epoch that nobody had named. `a_stopped_station_that_lacks_a_change_of_the_period_enters_no_epoch_that_is_taken_back` holds it to the second.

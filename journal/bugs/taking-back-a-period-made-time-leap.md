# Taking back a change of the period made the fleet's time leap

Found by an independent test of epochs, by a model: take-back-of-a-period.

**How it showed.** An epoch doubled the period, committed, and was taken back. At its replacement's first run, seven runs were told as aborted at once. With a shortened period the fleet fell silent instead.

**Cause.** The replacement continued the calendar of `--after`, as if the erased epoch had never begun.

**Fix.** Only a station knows whether it has begun. So `rekey` works out when the station would play the new first run, and refuses an epoch that is a period or more away from that.
`provision --taken-back-has-begun` continues the erased epoch's calendar, and `rekey` refuses that too where it is false.

**Option that lost.** `provision` could refuse every later first run until it is told which holds. That would stop the usual take-back, which comes in time and needs no word.

**Test.** `time_goes_on_with_no_leap_when_a_change_of_the_period_is_taken_back`, seen to fail on 0.5.0.

**Cost.** Such a take-back may have to be made twice. A station that began the erased epoch alone needs `--catch-up`, also by hand.

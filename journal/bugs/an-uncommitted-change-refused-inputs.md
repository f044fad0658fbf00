# A change that no run had committed refused inputs for good

**Found by** an independent test of recorded client histories, and by a review of the code.

**How it showed.** With the relays off past a season's due run, every correction was `superseded`, and the old season then closed with the mistake. Past a retirement's due run, `submit` was told that the rover was silent, and a later run counted it.

**Cause.** The API went by the first run that a pending epoch names. That is only a lower bound until a run has committed the change.

**Fix.** Only a committed change refuses. Between runs the station takes the input, since the next run is still of its epoch. While a run that may commit the change is under way, it says `busy`. `busy` from the due run on would still have let the old season close with the mistake.

Our first version took inputs during that run too. The outside case `ack-from-shut-out-rover` then had 31 acknowledged that no run could count.

**Cost.** None.

**Test.** `a_change_that_no_run_has_committed_refuses_no_input`.

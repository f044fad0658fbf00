# A modem that kept restarting raised no alarm

**Found by** an independent test of the modem.

**How it showed.** After eight runs with no reading, `status` said "radio attached", with no alarm, and a clock that stood in mid-run.

**Cause.** Any message counted as a sign of life, and a modem that restarts asks for the timing each time.

**Fix.** A request for the timing after a reading shows a restart. The station drops its time, and an alarm stands for a whole run. Two faults of the same kind now raise alarms too:
a modem that talks and gives no reading for 10 s, and one that gives the same reading for over two periods.

**Tests.** `a_modem_that_restarts_raises_an_alarm_…`, `a_modem_that_talks_and_never_tells_the_time_…` and `a_clock_that_stands_still_…`, in `tests/modem.rs`. The first two were seen to fail without the fix.

**Cost.** None.

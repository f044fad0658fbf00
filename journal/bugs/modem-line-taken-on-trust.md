# The modem's driver took it on trust that the modem had the timing, and that its last reading was the time

Found by an independent test of the clients, by a model.

**How it showed.** After 6 s of silence `latest` gave an old run unmarked (`modem-latest-not-stale`). After one damaged message at a change of epoch the modem counted by
the old timing for good (`modem-keeps-old-timing`).

**Cause.** The driver had no `ask_time`, and sent `Timing` once.

**Fix.** It empties the line, sends `WantClock`, and takes the next reading for the answer. A modem that does not know that message still repeats its clock every second.
`Timing` is repeated every second. An acknowledgement would have needed a change in every modem.

**Tests.** `the_latest_run_is_stale_unless_the_modem_answers` and `a_modem_that_missed_the_timing_is_told_again_without_asking`.

**Cost.** One message a second on the line, and none on the air.

# A total hid additions, and undid corrections

**Found by** an independent test of the known bugs on real processes.

**How it showed.** An addition of 5 and a total of 7 were both told `counted`, and the tally was 7. A late copy of a total of 1,000 undid a counted correction of -900, by HTTP, by MQTT, and from a broker's retained message.

**Cause.** The tally became the greater of itself and the total, whatever it was made of. The gateway guessed from the station's keys whether its own repeat was harmless.

**Fix.** [A total names the tally's revision](../totals-beside-additions.md). The gateway's guess is gone.

**Cost.** A writer that mixes must send `revision`.

**Tests.** `a_total_that_is_counted_from_0_hides_no_addition_of_the_last_season`, `a_late_total_undoes_no_correction_though_the_log_is_lost`, and the model in `ledger/mixed.rs`.

# A correction that had waited under 5 s took a later date

**Found by** its own test, which failed whenever it played a season's end within 5 s.

**How it showed.** The MQTT client got no date for a correction, since the gateway was off. A later call was given a date of the next season, and the correction took from that.

**Cause.** Within 5 s of the first call, any fresh date passed for one from before it. That is meant for the answer to the call's own question, which has seen every total before it.

**Fix.** A later call takes such a date only if its run is known to have come before the first call.

**Cost.** None.

**Test.** `test_a_correction_that_waited_stays_in_its_season`, in which every wait is now that short.

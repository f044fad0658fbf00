# After a wrong clock, a rover asked for every result

**Found by** an independent test of the core.

**How it showed.** One rover started once on a clock that was 900 runs ahead. Another rover's missed order then took 22 runs to come, in place of one.

**Cause.** A station that goes back makes a new carrier, with the results of the 768 runs before its saved time. That time was still the wrong one, so it held none and asked for all. The oldest ask goes first.

**Fix.** It also reads the 768 runs up to the last that it has heard, which no clock can be behind.

**Test.** `a_rover_that_goes_back_from_a_wrong_clock_asks_for_no_result_that_it_has`, which failed before.

**Cost.** Up to 768 more reads at a start or an epoch, for a station that has long heard nothing.

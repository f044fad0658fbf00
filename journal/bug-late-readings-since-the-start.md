# A station whose readings have all been late doubted the first timely one

**Found by** a reading of [the fix for late readings](bug-late-readings-made-a-right-clock-leap.md), and played by an independent test of epochs, by a model.

**How it showed.** On the real clock, with a period of 4 s, a proxy held all that the channel sent to one rover for 3.5 s, from the rover's start. When the delay ended, the rover said that the clock had leapt,
fell silent, and missed three runs. Plays with delays of 1 s, 3 s and 7 s showed no doubt. We did not find out why the last two escaped it.

**Cause.** Two equally late readings lower the ceiling of `Lead`, and no earlier reading gives a floor. A timely reading is then over the ceiling by more than the tolerance, which is 2 s or a quarter of the period.
From the readings alone, that looks like a clock that has stepped on.

**Fix.** The channel's driver times the answer to its greeting, and tells the station with `Host::delay`. The ceiling allows for that delay, up to two periods. To believe a longer step could cost more runs than to doubt it.

**Tests.** `a_timely_reading_is_believed_after_a_line_was_slow_since_the_start`, on a station with a scripted radio, was seen to fail without the fix.
`a_timely_reading_is_believed_after_ones_that_were_as_late_as_the_line_was_slow` holds the timekeeper alone to it, with true steps as its controls.

**Cost.** After a slow greeting, one step of the clock by no more than that delay is believed. If the clock is then set right, the station is silent for as long as the step was.

**What stays open.** If the line becomes slow only after the greeting, or a driver does not call `delay`, the readings alone cannot be told from a step of the clock. `known_issue_a_timely_reading_is_believed_after_late_ones_since_the_start` shows it.

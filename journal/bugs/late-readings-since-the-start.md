# A station whose readings have all been late doubted the first timely one

**Found by** a reading of [the fix for late readings](late-readings-made-a-right-clock-leap.md), and played by an independent test of epochs, by a model.

**How it showed.** On the real clock, with a period of 4 s, a proxy held all that the channel sent to one rover for 3.5 s, from the rover's start. When the delay ended, the rover said that the clock had leapt,
fell silent, and missed three runs. Plays with delays of 1 s, 3 s and 7 s showed no doubt. We did not find out why the last two escaped it.

**Cause.** Two equally late readings lower the ceiling of `Lead`, and no earlier reading gives a floor. A timely reading is then over the ceiling by more than the tolerance, which is 2 s or a quarter of the period.
From the readings alone, that looks like a clock that has stepped on.

**Fix.** The channel's driver times the answer to its greeting, and tells the station with `Host::delay`. The ceiling allows for that delay, up to two periods. To believe a longer step could cost more runs than to doubt it.

**Tests.** `a_timely_reading_is_believed_after_a_line_was_slow_since_the_start`, on a station with a scripted radio, was seen to fail without the fix.
`a_timely_reading_is_believed_after_ones_that_were_as_late_as_the_line_was_slow` holds the timekeeper alone to it, with true steps as its controls.

**Cost.** After a slow greeting, one step of the clock by no more than that delay is believed. If the clock is then set right, the station is silent for as long as the step was.

## A line that becomes slow later

If the line became slow only after the greeting, or a driver did not call `delay`, the fault stayed. Readings alone cannot be told from a step, so no rule on them could mend it.

**Fix.** The station times the line itself, with `Radio::ask_time` at the first reading of each run. While an answer is owed, no reading lowers the ceiling. The first answer also raises it, for the readings before.
To raise it at every answer would let small steps add up. A slow greeting no longer loosens the check for good, since the next answer takes its place.

**Cost.** One question and answer a run, on a real clock. A radio that owes an answer for ever keeps the bound of its first reading.

**Tests.** `a_timely_reading_is_believed_after_a_line_became_slow_behind_the_greeting`, and `late_readings_since_the_start_are_told_from_a_step_by_timing_the_line`, whose control is a quick line.

# A station whose readings have all been late doubts the first timely one

**Found by** a reading of [the fix for late readings](bug-late-readings-made-a-right-clock-leap.md), and played by an independent test of epochs, by a model. It is open.

**How it showed.** On the real clock, with a period of 4 s, a proxy held all that the channel sent to one rover for 3.5 s, from the rover's start. When the delay ended, the rover said that the clock had leapt,
fell silent, and missed three runs. Plays with delays of 1 s, 3 s and 7 s showed no doubt. We did not find out why the last two escaped it.

**Cause.** Two equally late readings lower the ceiling of `Lead`, and no earlier reading gives a floor. A timely reading is then over the ceiling by more than the tolerance, which is 2 s or a quarter of the period.
From the readings alone, that looks like a clock that has stepped on.

**Test.** `known_issue_a_timely_reading_is_believed_after_late_ones_since_the_start`, on the timekeeper alone. Its control has readings that are 1 s late.

**Cost.** The station is silent, and keeps its keys, through two more starts of a run. It then recovers by itself. At the usual period, the readings must be 150 s late. No fix has been tried.

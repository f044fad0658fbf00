# A battery's share read as flat

**Found by** an independent test of how gauges write their files. `0.87` was 0%, which sends a crew to a sound relay, and `104` was no level at all.

**Cause.** Any number from 0 to 100 was taken as a percentage, and no other.

**Fix.** A number between 0 and 1 could mean either, so it raises the alarm that says what the file must hold. Up to 110 is full. The test had listed `101` as bad, and now lists `3700`, a voltage.

**Cost.** A gauge that really says 0.5% gets that alarm, and not the one for a low battery.

**Test.** `a_bad_reading_is_a_fault_and_no_level`.

# A step of the clock of under 150 s was believed

**Found by** a model that read the station against reports on GPS receivers. A cold one can have the leap seconds wrong for 12.5 minutes. The manual also gave no value for the guard time.

**Cause.** A clock could get ahead by a quarter of the period, though a slot's edge must hold to microseconds. That slack stood in for a line of unknown delay.

**Fix.** [The line is now timed](late-readings-since-the-start.md#a-line-that-becomes-slow-later), so the slack is 2 s at any period, and 0.6 s of drift over the usual one. The manual gives the guard time, and has a driver count in GPS time, which has no leap seconds.

**Cost.** A receiver that puts itself right by a step forward is doubted for two runs.

**What no station can do.** It has nothing to hold a first reading against. A step back that passes no earlier reading looks like a pause, or like the stand-in's hold. We weighed the computer's date as a witness, but a computer in
the field takes that from the same receiver, or has none. So these rest on the driver.

**Test.** `a_step_of_one_run_or_less_is_doubted_and_small_ones_do_not_add_up` now has steps of 3 s, and of 2 s twice, where it had 100 s.

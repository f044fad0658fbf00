# The time of the next run ignored a step of the clock

**Found by** an independent test of the real clock. After the computer's clock was set back an hour, `starts_at` was 3,607 s away for a run that began in 7 s. A rover that sleeps by it misses that hour.

**Cause.** A run's start was turned into the computer's time once. Two more readers took its age from that, so a step also misled the check for an overdue run, and the modem's driver.

**Fix.** `RunStart` records when the computer had booted by that same clock, which only a step moves, and all three readers go through it. Steps count in whole seconds: converting exactly made each answer differ from the last by the time between two readings.

A start that was saved before a restart has no such record. It is withheld if it puts the next run further off than any run can be. A smaller step while the station is down still shows in `starts_at` until the next run.

**Cost.** None.

**Test.** `a_run_s_start_follows_a_step_of_the_computer_s_clock`.

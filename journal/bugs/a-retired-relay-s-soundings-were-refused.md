# A retired relay's soundings were refused

**Found by** an independent test of the planner.

**How it showed.** The manual says to mark a relay `retired` and plan again. With a `soundings.csv` in the folder, `plan` then stopped with "a sounding is between two stations of the fence", although the crew had measured just that.

**The cause.** The reader took a retired relay for a rover that had been named by mistake.

**The fix.** Rows that name a retired station are dropped, as they are when `plan` retires a relay itself. A row that names a rover is still an error. It cost nothing.

**The test** is `the_soundings_of_a_retired_relay_are_dropped`, which failed before.

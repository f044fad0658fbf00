# With no fence, a rover that missed a run never caught up a large state

**Found by** an independent test at the brief's size, by a model, at 89fbf0b. Case: `large-state-never-caught-up`.

**How it showed.** With a state of 32,000 bytes, each rover that was away for one run never committed again, until only a bare quorum was left.

**Cause.** Such a rover must fetch the motion, state and all, within one run. The run's length had no term for the state.

**Fix.** A run has the laps to pass `max_state_len` through the class's narrowest place, as it has for orders. Letting a book arrive over several runs would
not do: each run makes a new one.

**What the fix broke.** A run's number follows from how many periods a run needs. A fleet of 0.3.0 whose longer run needed one more would have found its clock
far behind its stores, and stayed silent. So a roster now marks a class that was made with this room. One without the mark, or from an announcement of
0.3.0, keeps its time between runs, and gets as much of the room as fits (`room_for_a_state_renumbers_no_runs_of_0_3_0`).

**Test.** `rovers_that_missed_a_run_fetch_the_largest_state_in_the_next`, with 65,000 and 16,000 bytes on all three schedules. It fails without the fix.

**Cost.** None for the census, which has no state. With `sites`, 800 rovers on the winding canyon take 95 s on `apertures` where they took 63, and 1,499 s
on `one-speaker` where they took 1,391 (`plan --json`).

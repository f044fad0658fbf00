# Stations that came back late from an old epoch multiplied the real clock's run

**Found by** an independent test of the stand-in and the readers, by a model.

**How it showed.** A fleet and its channel were off while the period went from 9 s to 3 s. Two rovers came back 6 s before the other five, and the clock read run 88 where the calendar had 16.

**Cause.** The channel plays the epoch that most stations ask for, so it went to the new one, back, and on again. Going to the longer period, it [moved air time up](the-real-clock-stayed-late.md) to the run that it had told.
The shorter period then read that time as three times as many runs.

**Fix.** The channel remembers how far it moved air time, and takes that off when the period changes. A shard that is running follows only shards of its own period. I read that second case in the code, and did not play it.

**Test.** `stations_that_come_late_from_the_epoch_before_do_not_multiply_the_run`, which was written first and failed.

**Cost.** After such a move, the first run of the next change of period may be late by as much.

**Through a restart.** At first the move was not saved, which its author saw by reading. A channel that was restarted between the two changes read run 601 where the calendar had 11.
The move is now kept with the anchor in `clock.json`, and an older file reads as having none. The case of `stations_that_come_late_…` with a restart was written first, and failed.

**A later epoch started early.** An independent test of the radio, by a model, then saw a first run start 4 s after the run before it, where 16 s was due. The move was taken off at every change of period, also for a calendar
that goes on from the one that was moved up. It now stays if the new calendar would be ahead of air time without it. `a_clock_that_was_moved_up_for_one_period_…` failed without that, and it costs nothing.

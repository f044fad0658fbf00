# Stations doubted a clock that had been moved up for a longer period

**Found by** an independent test of the radio, by a model.

**How it showed.** The period went from 4 s to 16 s at run 3, while the stations were off and the channel went on to run 8. When they came back, run 9 stayed `pending` and run 10 aborted, with everyone up.

**Cause.** A station believed run 8 under the old calendar, and then changed over. The channel [went on from run 8](late-stations-multiplied-the-run.md), which the new calendar has a minute later. The station allowed
only for one period of each, and took the rest for a leap.

**Fix.** At a change of calendar, a station also allows for how much later the new one has the run that it last believed, if that run is of the new epoch. A step beyond that is still doubted.

**Test.** `a_longer_period_goes_on_from_a_run_that_was_believed_under_the_shorter`, which was written first and failed.

**Cost.** Until two readings have kept pace with each other, such a station follows a wrong clock as far as the run that it had already believed, and two periods more.

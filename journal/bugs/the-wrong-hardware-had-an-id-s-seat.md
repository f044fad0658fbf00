# The stand-in gave an id's seat to the wrong hardware

**Found by** the season, and by a test of replacements.

**How it showed.** A replacement was switched on early, and was silent until its epoch. When the old hardware restarted, or opened its radio anew for another epoch, the replacement took its seat, and the id missed runs. The other way round, hardware that had missed being shut out kept its replacement off the channel for good.

**Cause.** The channel has one seat for an id, and gave it to whoever came first.

**Fix.** A hello may say in which epoch the hardware got its id, and which runs are its own. Hardware that has the run under way takes the seat from any that has not, and otherwise newer takes it from older. The season's judge no longer excuses old hardware that restarts beside its replacement.

**Tests.** `old_hardware_gets_its_seat_back_…` and `a_replacement_gets_the_seat_of_hardware_that_missed_the_news`. Both failed before the fix.

**Cost.** The channel takes earlier stations as before. An earlier channel refuses this release's added, replaced or shut-out hardware, so it must be upgraded first. This fix also [gave the seat to the spare of a cancelled epoch](an-erased-epoch-s-spare-took-the-seat.md).

# An announcement from a far guard took a third run

**Found by** a test whose draws changed when the timetable grew. That guard failed 2 tries of 12.

**Cause.** It had one turn a cycle, and so ten frames in two runs for ten pieces. In the delivery it chose a sum that had not gone outward, which could be one that its neighbours had from the gather.

**Wrong guess.** We first thought that it gave turns to rows. Giving it all of them changed nothing.

**Fix.** A sum that nobody has heard goes first, whichever way the frame goes. Such a guard still has no turn to spare.

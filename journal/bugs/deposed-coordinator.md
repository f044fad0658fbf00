# A coordinator that had been deposed got its seat back

Found at 89fbf0b by a model that did not write the code, in an independent test of the core on a fence (`deposed-coordinator`). Rover 3 sat, was away while rover 5 was elected, and
came back as rover 5 failed. It was named again with priority 50 against 80, and `check` passed that.

**Cause.** The seat was a memo in each rover's own entry, which only that rover's commits cleared, and the latest claim among the members won, however old. The judge had copied that rule from the code.

**Fix.** The census keeps the seat in the book, as its state: the coordinator, and when it was elected. The memo now only shows that the holder has committed a run since. The judge goes
back through the runs that follow each other, by the manual's words. The second judge, which asked only for a member, now also
requires the sitting one or the lowest id, as its clients set no priority.

We first thought to accept only a memo of the run that is followed, which needs no state. But a run that is followed though nobody committed it would then unseat a fit coordinator.

**Tests.** `a_coordinator_that_was_deposed_while_it_was_away_has_no_claim`, and `a_coordinator_that_was_deposed_does_not_sit` for the judge.

**Cost.** 4 to 10 bytes of a motion, within the room for its head. A book of 0.3.0 has no seat, so the first run with members elects afresh, as after any restart of the fleet.

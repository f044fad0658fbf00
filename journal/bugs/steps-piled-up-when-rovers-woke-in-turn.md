# Steps piled up when rovers woke in turn

**Found by** an independent test of the core.

**Seen.** With `sites`, 120 rovers each woke for one run in turn. After about 100 runs a third of the runs left their only rover out.

**Cause.** A step leaves the proposal when a rover hands in the state that it left, and only that run's rover has it. So the proposal must hold a whole round of steps. Each took 17 to 26 bytes, most of them runs that follow from the step before, and the room is about 13 for each rover.

**Fix.** A step of up to eight entrants that keeps nothing else is folded into the one before it, at about 4 bytes for each entrant. The bits follow that step's standings, where earlier proposals have only zeros, so those read as they did.

More room would have cost 800 rovers 0.2 s of air. A fleet with no state does not fold: it can forget its steps, and a microcontroller could not hold many.

**Test.** `rovers_that_wake_in_turn_are_counted_with_a_state`, which was an expected failure. It now also plays shifts, and compares each result with the one that no fence would give.

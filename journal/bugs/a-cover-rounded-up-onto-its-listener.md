# A cover was rounded up onto its listener

**Found by** a test of dead callers, on a fence that the placer had laid anew.

**Seen.** Under the plain rule one listener opened its cell, invited a rover 90 m away, and heard nothing in a fleet's first run. With its neighbour down, that rover was left out.

**Cause.** A guard stood 786.6638 m away, and its first cover was the highest step short of that, at 786.6621 m. A plan states each range in whole parts of the reach, of 2.3 cm, and rounds up. So the cover reached the listener. The plain rule has no back-off, and probes mend such a cover only from the next run. About one path in 1,200 was so.

We first suspected a loan, and then the echoes. Printing every cover beside its distance showed it.

**Fix.** The first estimate of a path allows for that rounding.

**Test.** `a_caller_that_dies_just_after_the_roll_call_shuts_no_cell`, unchanged.

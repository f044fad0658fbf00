# `plan --out` wrote a fence that left out two fifths of its rovers

**Found by** an independent test of the operator's tools. No relay could stand on one end of the floor, where 20 of 50 rovers worked. `plan` exited 0, though the manual says that it refuses under 80%.

**Cause.** Where the trial runs counted too few, it fell back on a rehearsal with rovers spread over the served floor, which passed.

**Fix.** It also refuses if over a fifth of the rovers stand on floor that the fence does not serve. The trial's own share would not do, since that has as many stations down as the user asks for. The fence itself still follows from the ground alone.

**Cost.** None.

**Test.** `a_fence_that_serves_too_few_of_the_rovers_is_not_written`.

`a_polygon_is_fenced_round_what_cannot_be_reached_and_a_rover_parks` had relied on the bug: its cliff left 7 of 30 rovers unserved. The cliff is now a sixth shorter, and the assertions follow it.

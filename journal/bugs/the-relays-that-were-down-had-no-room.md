# The list of relays that are down could make a small fleet's motion too long

A model that tested 0.4.0 read this in the code. It became likelier once spares were listed too.

**Cause.** A motion's room followed from the rovers alone. With half of a long fence down, the list took more than twice the room of four rovers, and every run aborted as `motion-too-long`.

**Fix.** The root adds the list's length to the room. The spreads of a long fence have periods to spare for it, so no phase grows.

**Test.** `a_few_rovers_commit_although_half_of_a_long_fence_is_down`, which failed without the fix.

**Cost.** Nothing.

# A fleet's first fence stopped it

**Found by.** An independent test of the operator's tools.

**Seen.** After `fleet apply` gave a fence to a fleet that had none, every run aborted.

**Cause.** New hardware listens until it hears its epoch. All relays were new, and rovers on a fence speak only when invited.

**Fix.** The relays of a first fence do not wait.

**Cost.** If that change never commits, they transmit all the same, in a part of the period of their own.

**Test.** `refusals::a_fleet_that_gets_its_first_fence_over_the_air_goes_on`, in `tests/epochs`.

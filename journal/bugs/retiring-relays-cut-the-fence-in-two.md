# Retiring relays cut the fence in two

**Found by.** An independent test of the operator's tools.

**Seen.** `fleet retire` of the relays on an idle stretch exited 0, and no run committed again.

**Cause.** Only a scenario's fence was checked to be in one piece, and the retired were dropped afterwards.

**Fix.** Any epoch is refused whose retirements part the fence. A theft is exempt.

**Cost.** None.

**Test.** `refusals::a_retirement_that_would_cut_the_fence_in_two_is_refused`, in `tests/epochs`.

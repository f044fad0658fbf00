# A survey in a wrong datum stopped the fleet

**Found by.** An independent test of the known bugs.

**Seen.** A survey that was 60 m out was taken, every relay's fix contradicted it, and all fell silent.

**Cause.** Nothing compared the survey with the fleet.

**Fix.** A relay that is on the air stands near its present place, or has no fix. A change is refused if the relays that it contradicts are enough to take the quorum or part the fence.

**Cost.** A true survey that moves most relays by over 12 m must be given in parts.

**Test.** `refusals::a_survey_that_would_silence_the_fence_is_refused_and_one_of_a_few_relays_is_taken`, in `tests/epochs`.

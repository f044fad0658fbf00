# A repeated apply undid a survey

**Found by.** An independent test of other tests' leads.

**Seen.** A repeat of `fleet apply` put three surveyed relays back 9 m from where they stood.

**Cause.** An `apply` was known as a repeat only while its own epoch was in force.

**Fix.** A repeat that would alter nothing signs nothing. A scenario that would put a relay back where a survey found it not to be is refused.

**Cost.** The refusal needs the survey's epoch in the operator's folder.

**Test.** `refusals::no_repeat_of_an_apply_undoes_a_survey_or_signs_an_empty_epoch`, in `tests/epochs`.

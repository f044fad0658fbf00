# A fence was laid for an exact survey, and built with a rough one

**Found by** an independent test of the tools' fixes, by a model.

**How it showed.** Once `--built` [allowed for 5 m of error](bug-a-survey-was-taken-for-exact.md), a fence that was planned to serve 99.4% of its floor with 5% of its relays down served 97.2% as built.
The report ended with "No relay has to be moved or added". With 5% of the relays down for each whole run, `simulate` counted 98.2% of the rovers over 29 runs. The mesh was `generate canyon --stations 150 --length 5600 --winding`.

| Cause | Fix | Test |
|---|---|---|
| Even `--fence sides --survey-error 5` laid the usual rows, and added relays up to only 98.1% | `plan` tries its closer rows for a rough survey, as it does for coarse steps of power | `a_fence_that_is_laid_for_a_rough_survey_is_sturdy_as_built` |
| A link of over 240 m is not sure, so a fence within its tolerance could hang on one relay. `--built` did not look for that | It asks for a guard beside such a relay | `a_crew_is_asked_for_a_guard_where_…` |
| The report gave no advice | A plan says that its figures are for an exact survey. A frail fence as built gets the command that lays a sturdy one | `a_fence_that_a_rough_survey_leaves_frail_…` |
| "Commits" said 99.9%. The scenario's own faults, which come in mid-run, used up the 5%, so hardly a relay missed the roll call. With none of them it said 98.8% | Half of the relays that fail do so before the run, whoever chose them | `half_of_the_relays_that_fail_miss_the_roll_call_…` |

All but the third test were seen to fail without their fix.

**Cost.** The closer rows take about a quarter more relays. "Commits" can be lower for a fence whose scenario has faults.

## What stays open

With no `--survey-error`, `plan` still lays the usual rows, so the two defaults together give the frail fence. `known_issue_a_fence_that_is_laid_for_an_exact_survey_…` shows it.
Adding relays to those rows reached only 98.1%, as above. The cure is to lay every fence for 5 m. That was not tried: it costs a quarter more relays in fleets whose survey is good too, and every figure in the manual is for the usual rows.

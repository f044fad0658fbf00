# A fence was laid for an exact survey, and built with a rough one

**Found by** an independent test of the tools' fixes, by a model.

**How it showed.** Once `--built` [allowed for 5 m of error](a-survey-was-taken-for-exact.md), a fence that was planned to serve 99.4% of its floor with 5% of its relays down served 97.2% as built.
The report ended with "No relay has to be moved or added". With 5% of the relays down for each whole run, `simulate` counted 98.2% of the rovers over 29 runs. The mesh was `generate canyon --stations 150 --length 5600 --winding`.

| Cause | Fix | Test |
|---|---|---|
| Even `--fence sides --survey-error 5` laid the usual rows, and added relays up to only 98.1% | `plan` tries its closer rows for a rough survey, as it does for coarse steps of power | `a_fence_that_is_laid_for_a_rough_survey_is_sturdy_as_built` |
| A link of over 240 m is not sure, so a fence within its tolerance could hang on one relay. `--built` did not look for that | It asks for a guard beside such a relay | `a_crew_is_asked_for_a_guard_where_…` |
| The report gave no advice | A plan says that its figures are for an exact survey. A frail fence as built gets the command that lays a sturdy one | `a_fence_that_a_rough_survey_leaves_frail_…` |
| "Commits" said 99.9%. The scenario's own faults, which come in mid-run, used up the 5%, so hardly a relay missed the roll call. With none of them it said 98.8% | Half of the relays that fail do so before the run, whoever chose them | `half_of_the_relays_that_fail_miss_the_roll_call_…` |

Each test was seen to fail without its fix.

**Cost.** The closer rows take about a quarter more relays. "Commits" can be lower for a fence whose scenario has faults.

## The defaults

With no `--survey-error`, `plan` still laid the usual rows, so the two defaults together gave the frail fence. Adding relays to those rows reached only 98.1%, as above.

**Fix.** Whenever `plan` lays a whole fence, it allows for the error that `--built` assumes, unless a bound is stated. A fence that stands keeps its places and its bound.
`generate` and the demo are as they were: their places are exact, and nobody builds them.

I guessed that this one line would do. A sweep of 7.5 km grounds, with each relay built 6 m from its place, showed four more ways to miss:

| Ground | As built, with 5% down | Cause | Fix | Test |
|---|---|---|---|---|
| An ordinary canyon | 97% served | The default | As above | `a_fence_that_is_planned_and_built_with_the_defaults_…` |
| A floor 200 m wide | Breaks in 2.2% of draws, and 0.04% as planned | The usual rows passed as sturdy. But links of 238 m, built within their tolerance, are longer than the 240 m that the survey proves | Rows leave room for the survey's error too | `a_rough_survey_proves_the_links_…` |
| Steps of power of 4 dB | 98.4% served | The closer rows fell short, so `plan` went back to the usual ones | It tries two still closer spacings, and keeps the sturdiest | `a_fence_with_coarse_steps_of_power_and_…` |
| `--fence floor`, with the 2% down that it is to bear | 97% served | Only `sides` had closer rows | Both have | `a_fence_down_the_middle_bears_…` |
| Hairpins, in 2 draws of about 60 | 98.9% served, and 99.5% as planned | Probably a change of colours, which a few metres can cause | `--built` asks for more relays, if they bring it back to 99% | `a_crew_is_asked_for_the_relays_that_make_…` |

**Cost.** A fence takes [about a quarter more relays](../../docs/planning.md#what-it-takes), and its run is longer. `plan` lays up to four fences where it laid one, so it is slower: `plan --runs 0` of 5.6 km took 66 s of CPU in place of 16 s, on a busy machine.

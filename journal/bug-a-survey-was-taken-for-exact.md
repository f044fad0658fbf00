# `plan --built` took a survey for exact

**Found by** a model that read the planner's defaults against the promises.

**How it showed.** With no `--survey-error`, a fence as built allowed for no error in its relays' places. No survey is that good, and a relay beyond the bound lets posts hear rovers. The report said so in half a sentence.

**Cause.** The default of 0 suits the stand-in, whose places are exact, and `--built` kept it.

**Fix.** If neither the command nor the folder states a bound, `--built` sets that of a rover's fix: a fiftieth of the range. To refuse instead would break every script that follows the manual.

**Test.** `a_survey_is_taken_to_be_as_rough_as_a_fix_…`. The program of 0.5.0 gives 0 for its first step.

**Cost.** For `examples/rovers.csv` with each relay put up to 6 m from its place, in two draws, all floor is still served and no relay is added. A run on `lr2021` takes 2.35 s where it took 2.29 s.
With 5% of the relays down, 97.0% of the floor is served where 99.3% was. A better survey gets that back with `--survey-error`.

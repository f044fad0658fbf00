# `plan --built` took a survey for exact

**Found by** a model that read the planner's defaults against the promises.

**How it showed.** With no `--survey-error`, a fence as built allowed for no error in its relays' places. No survey is that good, and a relay beyond the bound lets posts hear rovers. The report said so in half a sentence.

**Cause.** The default of 0 suits the stand-in, whose places are exact, and `--built` kept it.

**Fix.** If neither the command nor the folder states a bound, `--built` sets that of a rover's fix: a fiftieth of the range. To refuse instead would break every script that follows the manual.

**Test.** `a_survey_is_taken_to_be_as_rough_as_a_fix_…`. The program of 0.5.0 gives 0 for its first step.

**Cost.** Covers and links allow for the error, so the fence bears failures less well. A better survey gets that back with `--survey-error`. Each row is `generate canyon --stations 200`, as planned and then as built, with each relay up to 6 m from its place in one draw.

| Options | Relays to add | Floor served with 5% down | Breaks with 5% down | Air time |
|---|---|---|---|---|
| `--winding` | 0 | 99.5%, then 97.3% | 0.1%, then 8.1% | 1.31 s, then 1.29 s |
| `--branches 2` | 0 | 99.4%, then 96.8% | 0.3%, then 2.7% | 1.41 s, then 1.46 s |
| `--hairpins` | 1 | 99.3%, then 96.8% | 0.0%, then 0.3% | 1.78 s, then 1.93 s |
| `--winding --fence floor` | 1 | 96.8%, then 92.1% | 2.8%, then 3.0% | 1.00 s, then 1.05 s |

# A survey was rounded beyond its bound

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** An exact survey was saved with four decimals of a degree, which are steps of 11 m. `plan --built` took it in silence, with 9 of 32 relays further out than the 5 m on which hiding rests.

**Cause.** Nothing held a survey's digits against its bound.

**Fix.** `--built` refuses a place that is read from degrees whose rounding alone can exceed the bound. A cell with fewer digits than most of its column is taken to have lost its last zeros.
The first fix went by the finer of the two columns, and so passed a survey with 7 significant digits, whose longitudes have one decimal fewer.
Metres are not checked: whole ones are at most 0.71 m out.

**Test.** `a_survey_whose_last_digit_is_beyond_its_bound_is_refused`.

**Cost.** Such a survey must be saved again, or given a larger `--survey-error`.

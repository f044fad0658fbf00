# Corrections took from the next season when their rover had missed a commit or an epoch

**Found by** an independent test of the core, and the last two by the fault test of a season. Each has a case in `finds/tally` or `finds/season`.

| How it showed | Cause | Fix |
|---|---|---|
| A rover left reach in the season's last run, which counted its 50. A correction of that came off the new season | Its date said that pending inputs covered it, and the 50 was still pending there | What an entry of the old season had is a cover only if that season ends with the row that the date names |
| A rover missed the commit of its first input, and the news of a season. Its correction came off a new input | The log took a closed tally of 0 for proof that the correction was not meant for it | Inputs that do not go on count toward the closed tally |
| A rover missed a season, took a correction, and was replaced. The resend came off the new season | Its run was in the new season, and nothing else was compared | A date and a correction's receipt name the station's season. `api.date` has the last commit, and not the clock |
| A new correction at an old image ended `unknown` | The Rust client gave `first_date` only with additions | It gives it with any input, as Python does |
| The same was refused as the last season's | The season was judged by the image's sure run alone | The clock's run counts, if a later log was counted in this season and no row is early |

The first version left out every entered input. An independent test showed that this refused a correction at any rover that was out of reach as the season began. `an_input_that_was_only_entered_out_of_reach_covers_a_correction` holds that.

**Cost.** Twelve characters in a date and in a correction's receipt. After a missed commit, a correction of an input that the rover entered later needs a new key. Receipts of earlier releases name no season, and are judged by their runs as before.

**Tests.** In `crates/search/tests/ledger`: `an_input_that_the_old_season_may_have_counted_covers_no_correction`, `a_correction_of_an_input_that_was_counted_unawares_…`, `a_correction_from_a_rover_that_missed_a_season_…` and `a_new_correction_at_an_old_image_is_dated_by_its_clock`. Each was seen to fail without its fix.

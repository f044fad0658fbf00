# `plan --built` sent a mended relay back to the wrong place

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** A relay was built 100 m off, and the crew moved it back as asked. Given the next survey, the folder that `--built` had written sent it to the wrong place again, and so on for ever.

**Cause.** That folder has each relay where it stood, as stations must be told. The next `--built` took those places for the plan, and counted a link that only the misplaced relay had as lost.

**Fix.** `--built` reads the moves that the folder's `plan.json` asks for, and holds the survey to those places. So a relay that the crew has not moved is also asked for again. Spares no longer count as a relay's neighbours.

**Test.** `the_next_survey_is_held_to_where_a_relay_was_sent`.

**Cost.** Nothing. A folder whose `plan.json` was removed has only the places as built to go by.

## A plan between two surveys

A test of this fix, by a model, planned the folder once more between two surveys. That wrote a `plan.json` without the moves, so the relay was sent back as before.
A plan that keeps the fence now carries them on, as `earlier_moves` in its `plan.json`. That costs nothing. `an_errand_outlasts_a_plan_between_two_surveys` failed without it.

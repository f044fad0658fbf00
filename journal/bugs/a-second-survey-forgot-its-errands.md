# A second survey in the field forgot the errands of the first

**Found by** an independent test of a survey's work by the manual, by a model, as `second-survey-forgets-errands`. `fleet move --built` asked to have four listeners moved back. With one moved, the next survey asked for nine new relays, and not for the other three moves.

**Cause.** An epoch has each relay where it stands, and the next survey took that for where it was meant to be.

**Fix.** The fleet's folder keeps `errands.json`. Each errand holds for as long as an epoch has that relay where it was found, so none needs to be closed, or undone with an epoch.

**Test.** `a_second_survey_still_asks_for_the_moves_of_the_first`. It failed before the fix.

**Cost.** One small file.

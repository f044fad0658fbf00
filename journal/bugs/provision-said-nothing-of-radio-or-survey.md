# `provision` made a fleet that could not be fielded, without a word

**Found by** a model that followed the walk-through as a new user.

**How it showed.** The default radio is `reference`, which no chip can play. A fence straight from `plan` has places that nobody has surveyed, and hides rovers only if they are right. Both gave a fleet and no message.

**Fix.** `provision` warns of a profile that `plan` never recommends, and of relays in a folder that `plan --built` did not write. A later epoch repeats neither, unless it changes the radio, or adds or moves a relay.

**Why not a refusal.** The same command makes every fleet for the stand-in, where both are right, and `provision` cannot tell which is meant. It would break every documented script.

**Limit.** Only `plan.json` records a survey. A surveyed folder that is planned again without `--built` gets the warning too, so it says only that nothing shows a survey.

**Test.** `a_radio_that_cannot_be_bought_and_a_fence_that_was_never_surveyed_are_named` has all three combinations, and a later epoch.

# The theft of one particular rover changed the length of a run

**Found by** an independent test of the hiding, by a model, as `theft-of-the-first-added-rover-is-heard`. When the first rover that `fleet add` had added was shut out, the run lost 33 slots. Posts so learned that a rover was gone, when, and which.

**Cause.** A run keeps room for retired rovers, and none for retired relays. Roles do not say what a retired id was, so [any that followed the relays' ids](retired-spares-lengthen-a-run.md) was taken for a relay.

**Fix.** The operator's history knows what each id was, so a new epoch's class counts only true relays. Stations take that count in place of their own guess. The class has always carried it, so no format changes.

**Test.** `the_theft_of_the_rover_whose_id_follows_the_relays_changes_no_timing`. It failed before the fix, and also with the first one, in which the operator's own program guessed again as it loaded a roster.

**Cost.** A fleet that has already lost such a rover gets that room back with its next epoch, which changes its timing once.

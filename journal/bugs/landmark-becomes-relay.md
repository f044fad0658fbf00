# Any waypoint whose name began with "new" became a relay

**Found by** an independent test of planning from the manual, by a model.

**How it showed.** In `landmark-becomes-relay`, "Newt Spring" was counted in the proof that the floor is served, and provisioned.

**Cause.** The name was tested by its start.

**Fix.** It must be `new`, with or without a number. The report gives each new relay's id. One that stands where a relay already does is refused, since the same
survey given twice would add it twice.

**Test.** `only_what_is_called_new_joins_the_fence_and_only_once`.

**Cost.** A crew must name an added relay `new`, with or without a number. No other name adds one.

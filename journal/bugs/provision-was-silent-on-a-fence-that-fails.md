# `provision` was silent on a fence that would not serve or hide

Found by independent tests of planning and of hiding, by models. In retired-relays-silence-rovers, 13 rovers of 60 were excluded once ten relays were retired. In provision-silent-on-shadowing,
a scenario stated 5% of shadowing, and no run committed. Both exited 0 with no word.

**Cause.** The warnings were of the scenario before the epoch's changes, and did not look at its impairments.

**Fix.** They are of the roster that is signed, and name the floor that retired relays no longer serve, and any shadowing. They are no refusals, since a captured relay must be retired whatever it served.

**Test.** `a_fence_that_will_not_serve_or_hide_is_not_provisioned_in_silence`. It costs nothing.

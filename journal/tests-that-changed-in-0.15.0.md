# Tests that changed in 0.15.0

A test may change only if it was wrong or its feature has gone, and what replaces it must be as strict.

| Test | What changed | Why it is as strict |
|---|---|---|
| `a_fleet_takes_a_flawed_fence_only_on_request_…`, `one_flaw_that_a_fleet_has_lets_no_other_in` | `--bears 0.05` is no flaw now. The second uses the plain rule as its other flaw | `a_fence_that_lacks_guards_is_refused_until_plan_has_mended_it` refuses the fences that do leak |
| `stated_shadowing_gets_a_thicker_fence_…` | Its thin epoch keeps the fleet's rows. It had too few, which is now the first error | The same refusal is asserted |
| `only_what_is_needed_is_listed_…` | It asserted that only listeners get a low antenna, which was the bug | It asserts the count of each part, for three kits |
| `one_watt_needs_a_mast_…`, `reach_follows_the_nearer_…`, `a_crew_is_told_what_to_buy_…`, `a_radio_that_falls_short_…`, `the_recommended_radio_is_…` | Their figures allow for losses and a radio that is 2 dB weak. The last has antennas at 0.22 m, since no radio is sure to reach at 0.2 | The figures are still exact |

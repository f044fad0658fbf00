# Tests that changed in 0.15.0

A test may change only if it was wrong or its feature has gone, and what replaces it must be as strict.

| Test | What changed | Why it is as strict |
|---|---|---|
| `a_fleet_takes_a_flawed_fence_only_on_request_…`, `one_flaw_that_a_fleet_has_lets_no_other_in` | `--bears 0.05` is no flaw now. The second uses the plain rule as its other flaw | `a_fence_that_lacks_guards_is_refused_until_plan_has_mended_it` refuses the fences that do leak |
| `stated_shadowing_gets_a_thicker_fence_…` | Its thin epoch keeps the fleet's rows. It had too few, which is now the first error | The same refusal is asserted |
| `only_what_is_needed_is_listed_…` | It asserted that only listeners get a low antenna, which was the bug | It asserts the count of each part, for three kits |
| `one_watt_needs_a_mast_…`, `reach_follows_the_nearer_…`, `a_crew_is_told_what_to_buy_…`, `a_radio_that_falls_short_…`, `the_recommended_radio_is_…` | Their figures allow for losses and a radio that is 2 dB weak. The last has antennas at 0.22 m, since no radio is sure to reach at 0.2 | The figures are still exact |
| `search/tests/seeds.rs` | Gossip has 270 seeds where it had 820 in six sweeps, and the fence 790 where it had 160 | Not as strict on gossip, by choice: [the seeds go to the carrier that hides](a-ci-that-hides-nothing.md#the-fence-before-gossip). Each sweep must reach what it did, and `.ci/deep search` plays 1,000 of each |
| `known_issue_rovers_are_members_after_storms_of_restarts` | It asks for the search's verdict on a fence, where it looked for a line of text | `search` now fails on third starts, unless it is told to excuse them |
| The 13 deep model checks of gossip | They run in `.ci/deep model`, and not in CI | The cases are unchanged, and CI keeps the four on the fence and all the quick ones |
| The planted bug "a dropped key that is taken afresh" | It removes both guards | With one gone the other gives the same refusal |
| `finds/` | Removed | [Each case is mapped to a test](where-the-finds-went.md). The sleeper on gpsd is now a unit test of the three reports, with no modem |

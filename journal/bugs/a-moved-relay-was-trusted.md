# A relay that had been moved was still counted on

**Found by** a model that compared the promises and tests of 0.7.0 with those of 0.10.0.

**How it showed.** In 0.7.0, a relay that was moved by 20 m was named in `relays_down` in that very run. On the fence that replaced that one, a move took 3 to 18 runs to show, and half of the guards never noticed 50 m.
Listeners work out what is covered from surveyed places that are good to 5 m, so until then they could invite rovers onto bare ground.

**Cause.** The new fence needed no fix at a rover, and the relay's check of its own fix was removed along with that. Only [its paths](../noticing-a-moved-relay.md) were left.

**Fix.** A fixed station takes its fix at the start of each roll call. It has moved if that is further from its surveyed place than the survey's bound and the fix's error together.
It then does what it does when its paths show a move: it promises no cover, keeps its cell shut, and is named. Unlike in 0.7.0 it still passes frames on, so a parked rover is still counted, and the fence is not broken.

Our first attempt let it go on covering. Its steps were for its old place, so it jammed a listener, and two rovers of 20 were left out. It now sends no cover while its fix is elsewhere.

Release 0.7.0 had one bound for all fixes, in the fence, and [fixes that were poorer stopped every run](../a-trial-from-the-docs.md). Now the radio states the error, from gpsd or from the scenario. A modem's own fix is taken to be within 10 m.

**Tests.** `its_fix_names_it_at_once_from_just_beyond_its_survey_s_bound` has 20 m and 8 m, with 4.9 m as its control. `a_fix_names_a_moved_station_at_once_unless_its_error_explains_the_move` plays daemons.
The test of the paths now has fixes that are too poor to help.

**Cost.** A receiver that understates its error has its relay named for that run. A fix in degrees cannot be held against a survey that has no origin.

**What the fix broke.** `check` then failed a scenario that moves a relay, since it held that relay to be up, and the audit's model still counted on it. Both now go by the fix. `check` demands that such a relay be named, and owes no rover a cell that rested on it.
`a_relay_that_the_scenario_moves_must_be_named` holds that.

An independent test of these fixes, by a model, found that relays 8 m from their places stopped every run on `sinr`. That fence has no covers, so the check bought nothing there, and is now left out. The test is `on_a_fence_with_no_covers_a_fix_shuts_no_cell`.

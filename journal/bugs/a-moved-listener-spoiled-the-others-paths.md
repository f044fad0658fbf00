# Relays that had not moved said that they had

**Found by** an independent test of the fence's upkeep, by a model, as `finds/workshop/two-moved-relays-shut-the-others`, and by seed 5202596 of `search --cells --lasting`.

**How it showed.** Two listeners of a fence of 14 relays slid 60 m. The others then called themselves moved, and every run aborted. In the search, relays that had been carried off and back stayed out for over five runs, which had been put down to five ailing relays.

**Cause.** A relay takes a change in over a quarter of its paths for its own move, and on a short fence two listeners are that many. It also kept what it had measured while either end was away, and unlearns that at one probe a run.

**Fix.** A listener's verdict says whether its fix is elsewhere. A path with such an end is measured on a copy of its gauge, which is dropped once the fix is back, and which the other end does not judge its own place by. A fix that is merely poorer does not count as being back.

**Not taken.** To stop measuring such a path would leave a moved relay unheard for good, and a parked rover with it.

**Tests.** The case, the seed in `ailing_relays_keep_no_rover_out_for_long`, and `two_listeners_that_slide_off_…`. The first two failed without the fix.

At first the copies were only in memory, so posts could hear a restart. `a_restarted_relay_goes_on_…` caught that.

**Cost.** One spare bit of the verdict, and an optional end to the record of gauges. Where no fix shows the move, the paths alone decide, as before.

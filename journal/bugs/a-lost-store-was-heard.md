# Posts heard that a fixed station had lost its store

**Found by** [an attack on the hiding from outside](../the-hiding-attacked-from-outside.md), by a model.

**How it showed.** In one of two twin fleets a relay or a parked rover came back with an empty store, and in the other it only restarted. Where links were lossy or the ground was rough, other posts then heard its frames.
A store that was put back from a backup did the same.

**Cause.** The steps of power that a fixed station has measured, its gauges, were only in the store. Without them it began again from the survey.

**Fix.** The record of the gauges now ends with its time, and each write of it also goes to `identity/gauges`. A start takes the later of the two. The simulator keeps the same copy beside a station's keys.

Our first attempt held the copy's time against the store's last write. An independent test of the fix, by a model, found that this missed the main case: that time is in the log, which outlives a lost store.
Our test had passed since its faults removed the log too. It now has both kinds.

The copy is written in place and is not synced, so no outcome waits for it. A checksum shows one that is torn, and the store then has the gauges.

**Not taken.** A record in `identity/own-entry` would have cost relays a second sync in each run, and is lost by the fault `wipe`.

**Tests.** `posts_hear_a_lost_or_old_store_as_a_restart` compares daemons' taps, and its control loses both files. `a_restarted_relay_goes_on_from_what_it_has_measured` has a wipe in the simulator.

**Cost.** One small write in each run. A station that loses both files measures anew, as new hardware does.

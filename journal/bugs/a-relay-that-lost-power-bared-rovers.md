# A relay that lost power in mid-run bared the rovers near it

An independent test of the hiding, by a model, took 3 stations of 72 off the air as the entries began. A classifier then named the mesh in 61 to 65% of runs on real processes. The stand-in
had hidden this, since its dead relays' radios played on.

**Cause.** A rover counts on every relay that answered the roll call. A guard that then falls silent bares ground on which the rover is heard. A listener that does so leaves the rovers alone in its hole.

**Fix.** Each relay has two [spares](../spares-for-each-relay.md) on its mast, which cover and call with it. The stand-in has the fault `outage`, and the audit's random failures are now outages.

| 5% of all stations lose power | No spares | Two |
|---|---|---|
| At random moments, against the trained rival | 54.0% | 50.6% |
| At the worst moment | 91.1% | 51.6% |
| At the worst moment, against a rival that is told both meshes | 96.0% | 50.4% |
| The same, with 300 runs pooled | 100% | 94% |

The test that first showed it, with 7 stations of 136 off the air, now scores 50.0% on real processes. The last row is still open. A fence of 0.4.0 has no spares until it is planned again, and `plan` and `provision` say so.

**Tests.** `relays_that_lose_power_change_nothing_…` compares taps of real processes, and `relays_that_lose_power_at_the_worst_moment_…` plays the audit. Each also plays the fence with no spares,
and fails unless that leaks. `a_hole_sounds_alike_for_any_crowd_…` checks the laws for every set of survivors.

| Cost, for 800 rovers on 30 km | Before | After |
|---|---|---|
| Stations in the fence | 512 | 1,536, at the same 512 places |
| Air time | 1.23 s | 1.67 s |
| A rover transmits for | 1.4 ms | 4.9 ms |
| A relay's energy in a season, on `lr2021` | 0.72 Wh | 1.1 Wh |
| Commits and members, with 5% down | 100% and 99.4% | 100% and 99.4% |
| CPU for a run of 40 rovers on processes | 0.7 s | 1.1 s |

**A wrong guess.** The comparison of taps first took a cell's hole from the parcels alone. A hole grows at the next roll call after a guard has died, so it now takes holes from every drawn poll of the fence without rovers.

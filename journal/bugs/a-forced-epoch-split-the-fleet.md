# An epoch that was forced with `--catch-up` split the fleet

Known since 0.2.0, and shown on processes by an independent test of epochs, by a model: known-43-forced-epoch-splits-fleet. One relay was given an epoch just before its first run.
The border between the epochs crept along the fence, and under 38 of 40 rovers committed in 13 runs.

**Cause.** `--catch-up` says that the others have the epoch, and nothing checked it. A station passes on the epoch that it is in, and each neighbour that hears of it changes over at once.

**Fix.** If the station has just played the epoch's first run or a later one with the fleet, the claim is false, and `rekey` refuses. Before that, the operator may be going round
all the stations, so it is taken. The station itself then decides, once it has the time: it passes the announcement on only if `rekey` would have taken it without `--catch-up`.
On apertures one whole run is enough for a short one, as it was in the trials.
From the first run on it withholds it until it has played a run of that epoch with most of the rovers or most of the relays.

**Wrong guesses.** Release 0.4.0 decided in `rekey`, and only on a fence. A stopped station cannot tell the time there, so a relay that was forced while it was off still split a fleet of 80.
It also waited for a decided run before it passed the epoch on. A random season, by a model, found a fleet whose quorum needed the stations that were waiting to hear: nothing committed for 100 runs.
Up to 0.5.0 `rekey` refused from the deadline before the first run, which is nearly a period too soon: the others may well have had the epoch, and it said that they did not.
Our first fix held apertures to the whole allowance too. The fault test, which forces an epoch on one rover with little notice, then never changed epoch.

**Tests.** In `tests/epochs/taken_back.rs`, those with `forced` or `caught_up` in their names. `an_epoch_that_is_forced_on_a_stopped_relay_does_not_spread_part_of_the_way`,
`with_no_fence_a_forced_epoch_is_passed_on_only_if_it_has_time_to_spread` and `a_fleet_that_was_caught_up_passes_its_epoch_on_to_those_whom_its_quorum_needs` were seen to fail on 0.4.0's rule.

**Cost.** `--catch-up` at one station no longer rushes an epoch through a small fleet, which often worked. That station changes over alone, and is out of the fleet until the others get the epoch or a later one.

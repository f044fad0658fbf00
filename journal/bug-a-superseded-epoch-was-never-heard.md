# A station never joined an epoch that it took for superseded, though the fleet was in it

**Found by** an independent test of epochs, by a model. It is what [an earlier fix](bug-a-later-epoch-barred-the-one-in-force.md) left open.

**How it showed.** A rover was off across one epoch, and was given the next with no `--has-committed`. It stayed out until that one began. And when a round by hand went on past the first run
of an epoch that had been announced, the stations that it had reached stayed apart from the rest.

**Cause.** A station listened for an earlier epoch only if its latest said that that one had committed. An announcement alone does not show where the fleet is, since one station that missed the later epoch passes it on too.

**Fix.** A station listens for every epoch that its latest may follow, and `Company::follows` decides by what the station has seen itself. It must have lacked a quorum for two whole runs, and have had none since that epoch's first run.
It must also have lost the quorum in that very run, or the first stations to start after a night would follow one straggler. That is waived for an epoch that it never held, if the later one was brought to it by hand or with `--catch-up`. An empty file in the later epoch's folder marks those.
It passes the epoch on only once it has played a run of it with most of the fleet.

**Tests.** In `tests/epochs/missed.rs`, these were seen to fail without the fix:

- `a_rover_that_holds_a_later_epoch_hears_the_one_that_has_begun`
- `a_rover_and_a_relay_that_hold_a_later_epoch_hear_the_one_that_their_fence_has_begun`
- `rovers_that_lose_the_fleet_to_an_epoch_that_was_put_off_too_late_follow_it`
- `rovers_that_are_most_of_the_fleet_but_no_quorum_follow_the_rest`

Their controls are the tests beside them in which rovers `stay_in_epoch_0`.

**Cost.** A station that has missed an epoch which was then put off, and that comes back beside a straggler and no one else, follows the straggler until the later epoch begins. One that holds no later epoch always did.
If a whole fleet got the later epoch by hand and never heard of the earlier, its first rovers to start after a night can do the same.

**Two faults of the first version,** which an independent test of the fix found, by a model. It marked every epoch that a station had never held, so rovers that started first followed a straggler into an epoch that had been overtaken over the air.
And it took over half of the rovers for the fleet, so five of nine stayed in an epoch that could not commit.

**A fault that the fix brought out.** `rekey --catch-up` called the announcement unsigned at a station that had just joined by itself, if the later epoch went by hand. It now accepts one that the station holds.

**An option that lost.** Senders could mark the announcement of an epoch that has committed. But a retired rover can open those frames. It could forge the mark, and would learn from it which stations have played with the fleet.

## What stays open

No station joins a new season or an epoch that is taken back in this way. What it sees can be a coincidence, and to begin such an epoch against the operator's word cannot be undone.
`known_issue_a_rover_that_holds_a_later_epoch_hears_a_season_that_has_begun` shows it.

A folder in which 0.6.0 installed the later epoch has no mark, and needs `--catch-up` as it did then.

An epoch that went by hand has no announcement, so a station that has erased its keys cannot join it. If it kept them, a station that is captured would give away an epoch that the operator has superseded, and it would still have no word that others have begun it.
`known_issue_a_round_by_hand_that_outlasts_a_waiting_epoch_costs_no_run` shows it.

# A relay's catching up showed whether the rovers were there

**Found by** an independent test of the hiding, by a model. Two earlier tests had suspected it from the code.

**How it showed.** A move more than doubled the relays, and another epoch began while the new ones were in their crates. The crew put up six, and left the last to catch up from the notice.
It did so while the rovers were on the old floor, and never if most had driven ahead. Then 780 rows of each run's tap differed, and a classifier scored 100%.

**Cause.** A station that was only told of an epoch [withholds it](a-forced-epoch-split-the-fleet.md) until a run shows most relays, most rovers, or a commit. With half of the relays in crates, only the rovers decided that.
The same test decided when a relay that had lost its fleet would search between runs.

**Fix.** A relay or a parked rover now goes by the relays alone. By itself that would have left the last relay behind in both twins, so there is a second way: a station passes an epoch on once it has heard a relay do so.
The epoch is then spreading anyway. A retired rover has the notice's key, so the pieces that were heard must be those of the station's own announcement.

**Tests.** `a_fixed_station_judges_by_the_relays_alone` and `a_relay_that_was_only_told_of_an_epoch_passes_it_on_once_it_has_heard_another_do_so`. In the tester's case the relay now catches up in both twins.
A first test, which stopped half of a small fence's relays, passed without the fix too, and was dropped.

**Cost.** If half of the relays are down and all the others were given the epoch by `--catch-up`, none passes it on. While half are down, the others also search in one period of six.

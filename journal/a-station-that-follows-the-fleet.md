# A station that follows the fleet into a superseded epoch

An attempt at what [an earlier fix](bugs/a-later-epoch-barred-the-one-in-force.md) left open: a station that holds a later epoch never joins the one before, even if the fleet has begun it. It lost, and is removed.

**The attempt,** in 21892d6. A station listened for every epoch that its latest may follow. It joined one that it heard after two whole runs without most of the fleet, if it had not played with them since that epoch's first run.
If it had held that epoch and put it off, it also had to have lost the fleet in that very run. It never joined a new season, or an epoch that was taken back. That brought back a rover and a relay that had been off, and healed a round by hand that had reached half of the fleet.

**Why it lost.** An independent test of it, by a model, switched a fleet off across the first run of an epoch that only one new rover held. The three rovers that started first followed that one, and neither side had a quorum.
None of the next 24 runs committed, where 0.6.0 commits them. The step cannot be undone, since it erases the old keys. Five rovers of nine also stayed in an epoch that had no quorum.

**A second version,** in 677fc12, counted by the quorum, and asked more of a station that had heard the later epoch over the air. It passed tests of both cases.
But a fleet that gets the later epoch by hand, or that is switched off just before the first run, can still be split in the same way. What a station sees does not tell one straggler from the fleet, and one station that waits for `--catch-up` costs less than a fleet that stops.

**An option that was not built.** Senders could mark the announcement of an epoch that has committed. But a retired rover can open those frames. It could forge the mark, and would learn from it which stations have played with the fleet.

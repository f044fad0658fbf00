# An erased round by hand barred a theft, and the command exited 0

**Found by** the developers, as what [an earlier fix](a-theft-could-be-undone.md) left.

The stations' folders of an epoch by hand were taken away and installed, and the epoch's own folder was erased. The visited stations take no earlier operator key. `fleet stolen` through a station that had no visit warned and exited 0, and the theft never took force.

**Cause.** `rekey` noted a visit only if the station's folder still lay inside the operator's. With no note, the epoch could as well be a draft that was never used.

**Fix.** Each such folder names the operator's folder that it was made after, so `rekey` on that computer always notes the visit, and the theft is refused with the way on.
A visit on another computer leaves no trace in the operator's folders or at that station. There the command hands the theft over and waits. It succeeds only once a run has committed with it, and otherwise fails and names the way on.
It does not wait unasked on the stand-in's virtual clock, which may be held.

To refuse every theft after an erased epoch by hand was considered. Most of those are drafts, and the thief would stay in for them.

**Test.** `so_it_does_if_the_stations_folders_had_been_taken_away`, in `tests/epochs/stolen.rs`. `finds/depot/erased-round-on-other-computers` plays the wait on the real clock.

**Cost.** After such an epoch is erased, the next `fleet` command takes three runs to return.

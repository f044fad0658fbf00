# An announcement stayed at its rover while others were under way

**Found by** an independent test on real processes, by a model: 2 of 81 changes, each within a run of another. The rover then changed over alone. No release had it.

**Cause.** Stations pass on waiting announcements by turns, but took one for delivered only if it had been in the very last run. So with two waiting, every rover claimed its cell's parcels, and the one with news seldom got them.
A relay also dropped what it had of one announcement when another filled the gather. We reproduced the symptom in the simulator, and did not trace those two plays.

**Wrong guess.** That announcements went by their hashes, and the latest should go first. A test of that passed without the change, and in the clearest play it was the earlier one that was lost.

**Fix.** A station remembers that an announcement was delivered. A rover in its second run goes before one in its first, relays drop none for room, and the earliest goes first. These were not tried apart.

**Test.** `an_announcement_takes_two_runs_although_others_are_under_way`, which failed before.

**What stays open.** A cell has parcels for one rover. Of two that share all their cells, and get different announcements within a run, one waits for the other.

# `dropped --other` went by an old epoch

**Found by** reading. The lead was about the other machine's folder, whose epoch may be only in its store.

That folder's epoch bears on nothing but its fields, and a log with an unknown field is refused. The station's own folder is read in the same way, though, and its epoch says whether it has yet seen who wrote the row meanwhile. On a full disk that was an earlier epoch, so the command could have resent an input that a third machine had counted. We did not play that far.

**Fix.** The command refuses while the station has its epoch only in memory.

**Test.** In `stations_whose_disks_are_full_follow_each_epoch_…`.

# A station with a full disk stayed behind in its epoch

**Found by** an independent test of the core, by a model, as `full-disk-misses-announced-epoch`. Relays whose disks were full cost no run, until an epoch was announced. They then stayed in the old one, and every run aborted.

**Cause.** A station knew an epoch only through the folder that it wrote for it.

**Fix.** If the disk refuses an epoch that was heard, the station holds its files in memory, under the paths that they will have. So every rule that chooses among epochs sees it as it sees the others. The station raises an alarm, and tries to save it every second.

A restart loses such an epoch, and the station then catches up from the notice. Two rules make that safe. The last epoch on the disk is not erased until a later one is saved, and the store takes no write in an epoch that is not saved.

**Test.** `stations_whose_disks_are_full_follow_each_epoch_and_save_it_once_they_can` has two epochs in a row, a restart before the disk is mended, and one after.

**Cost.** The old epoch's keys stay on the disk until it takes writes again.

**Not taken.** Room that is set aside would not help a disk that is failing or read-only.

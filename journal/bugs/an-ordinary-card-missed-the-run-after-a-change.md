# An ordinary card missed the run after a change

**Found by** an independent test of the real clock. A rover that was off during a change missed its first run back if its card took over about 100 ms to sync. The class allows 500.

**Cause.** The silence after the beacon had three quarters of one save, which is two syncs. The station had just saved an entry in the old epoch. It then synced each file of the new one, erased the old one, and saved the entry again: about 15 syncs.

**Fix.** There are two now.

- A station that has not just committed a run saves its entry only after the beacon, and that silence has a whole save.
- The epoch waits in memory, as it did beside a full disk. Each write carries its announcement instead, from which a start installs it. The files are saved, and the old epoch erased, when the run's keys are: after a quick save, or at the deadline.

| Other ways | Why not |
|---|---|
| Let the old epoch's entry stand, with no second save | The log names rows by run and salt, so that would do for most changes. But a new season needs other values in the log |
| One more file with the announcement | A third sync, so cards of over 333 ms would still miss |
| Write the store in the new epoch with no note | A start in the old one refuses a log with an added field |

**Cost.** The deadline is a quarter of a save later, 250 ms, with no air. Where a run would then take over half its period nothing is put off, and the rover makes two saves. On a slow card the old keys stay on the disk until the deadline.

**Left.** If the rover loses power in that run, commands on its stopped folder read it in the old epoch. `bind` and the reading of its log pass after a new season. After a change that adds a field, `dropped --other` should refuse that log until the station has started once. We have not played that.

**Test.** `a_rover_that_has_missed_a_change_makes_one_save_before_it_enters_and_restarts_in_that_epoch` counts the syncs, and then kills the rover.

# Putting back every store lost a retired rover's tally

**Found by** an independent test of upgrades, backups and restores. Every store was backed up. A rover then had 1,000 counted, and was stolen. Every store was put back beside its intact identity, as the manual allows. The next run committed a `season_sum` of 63 in the place of 21,063, and every later one 20,063, with no alarm.

**Cause.** Only the store had the book. The log beside the identity brings a rover's own row forward, so nobody could do that for a rover that was retired, dead or replaced. The algorithms' states and the orders' receipts went back in the same way, and the first run followed one from before the backup.

## The fix

The file beside the identity now has the book too, in the write that it already got. A start takes that book if it is newer than the store's. So a restore takes no book back, and the first run after it follows the last committed one.

The rover still counts as behind until it has held a motion. That file may have missed a write, so its book does not prove that the rover has voted for no later one. `Head::has_book` keeps that across a restart.

| Option | Verdict |
|---|---|
| Keep only the rows of retired rovers there | Not built. A rover that is dead or away is not retired yet, and the first run would still commit a short sum |
| Have the core write a second record | Not built. The store would hold the book twice, and the firmware has no second file, nor the memory |
| Count such a rover as sound | It would spare a run, but a lost store beside a file that had failed would then pass unnoticed |

An independent test of the fix found that a file of an earlier release got its book only with the next motion, so a restore just after an upgrade still lost the tally. A start now writes such a file afresh.

**Cost.** No sync and no format. A rover writes each book twice, so the book's share of its writes doubles.

**Tests.** `a_retired_rover_s_tally_outlives_every_store`, in `tests/epochs/restore.rs`, with stores put back and with stores lost. It gave 255 for 1,255 before the fix. `the_first_start_after_an_upgrade_puts_the_book_beside_the_identity` is beside it.

`but_not_past_a_run_that_only_the_absent_rover_holds` had two rovers keep their logs, so they now hold that run too. It has every log lost instead, and a second test asks that the fleet follows that very run if two are kept.

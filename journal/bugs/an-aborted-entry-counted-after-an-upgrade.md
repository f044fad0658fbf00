# After an upgrade from 0.1.3, `season_sum` had an input that no run had counted

**Found by** an independent test of the operator's tools, by a model, as `upgrade-0.1.3-season-sum-has-uncounted-input`. A rover was counted with 100, entered 7 more in a run that aborted, and stayed off.
`season_sum` was 100 before the upgrade, and 107 after it.

**Cause.** The archive of 0.1.3 also took the entries of aborted runs. The upgrade raised a row that was behind the season's tally, and kept one that was ahead.

**Fix.** Such a row gets the season's tally, and the last run on the chain of `follows` that may have counted its rover. The rover's own ledger still has the rest, which counts when it is back.

Two kinds of row stay as they are, since they may hold a counted tally that is on no other disk. One is from after the store's last commit, in a run of which the archive has a quorum's entries: the others may have committed it.
The other is of a rover that may last have been counted by a release that kept no season.
So if the last run before the upgrade aborts after its entries were heard, `season_sum` still has them. An independent test of the ledger, by a model, showed that, and it is `known_issue_an_entry_of_an_aborted_run_just_before_an_upgrade_…`.

**Test.** `an_entry_of_an_aborted_run_counts_only_once_its_rover_is_back`, on stores that 0.1.3 wrote. It was seen to fail without the fix. Our first stores passed without it, since the book that the fleet took had never heard of the entry.

**Cost.** If that rover's disk is lost too, it comes back without the input that was never counted. A store that 0.2.0 to 0.4.0 has upgraded keeps its row until the rover is back.

**Why the rest stays.** In one history that last run aborts everywhere. In the other, one rover alone hears the votes and commits it, with the 7 in its sum, and is off after the upgrade. The other stores are the same in both, and in the second a `season_sum` without the 7 would undo a committed run.

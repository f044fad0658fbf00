# The upgrade from 0.1.3 forgot `own-entry`, misdated rows and saw false clones

**Found by** independent tests of the operator's tools and of the leads on loss, by a model, at 89fbf0b. Cases: `upgrade-forgets-own-entry`, `upgrade-backup-counts-twice`,
`upgrade-backup-loses-a-tally`, `upgrade-false-clone`.

**How it showed.** With stores put back around the upgrade, 1,100 became 100, and 107 became 114 or 100. A coordinator that had once restarted reported a clone.

**Cause.** The file of format 4 was read as a damaged one. A row that was behind got the season's tally and kept its old run. The ledger's anchor kept a memo that rows do not have.

**Fix.** The core reads the own entry of formats 4 and 5. A row that is raised takes the last run that the store knows to have had its rover as a member. Memos are dropped
from a ledger whenever it is loaded, which also mends stores that 0.3.0 upgraded.

We first ignored an old own entry that agreed with its store. But it may be the only sign that the store's last inputs were entered, and 114 stayed.

**What is left.** An old own entry names no season. If it is later than its store, it is taken to be of the fleet's present one.

**Test.** `the_own_entry_of_each_format_outlives_every_store`, on the folders that 0.1.3 and 0.3.0 wrote, and the tests in `crates/station/tests/station/upgrade.rs`.

**Cost.** None.

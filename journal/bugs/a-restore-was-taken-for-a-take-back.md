# A restore of the operator's folder was taken for a take-back

**Found by** an independent test of the operator's tools, with three cases in `finds/depot`.

An operator who has lost the latest folders goes on from a backup, with an epoch by hand that takes its roster from a running station.

| How it showed | Cause |
|---|---|
| That epoch was made and erased. An epoch over the air was then accepted, and gave new hardware the leaf of a stolen spare, which read later sums | The first command saved the station's epoch in the backup's history. From then on it passed for an epoch whose folder had been erased on purpose, though its record has no key tree |
| The command was killed and repeated. The repeat took every lost epoch back, and retired a spare as stolen | The same |
| Hardware that had been replaced before the backup was given the new epoch's folder | Stations do not hold the list of replaced ids. It was rebuilt from the lost epochs alone |

**Fix.** A record that came from a station has no place on the disk, and that now marks it as lost. 0.11.0 wrote such records in the same way, so its histories are covered.
While no folder follows a lost epoch, `provision --via` goes on from the station again, and every other way to make an epoch is refused. The history itself refuses to record an epoch that would take a lost one back.
An erased epoch that was made on top of the lost one is no longer noted as never begun, since some stations may have had their visit.

The list of replaced ids keeps the backup's. An id that a lost epoch retired counts as replaced too, since nothing shows whether it had a spare in between.

**Tests.** `an_erased_restore_leaves_…` and `hardware_that_was_replaced_before_the_backup_…`, in `tests/epochs/old_folders.rs`.

**Cost.** A rover that a lost epoch retired comes back only from a new folder, and not by `rekey` of its old one.

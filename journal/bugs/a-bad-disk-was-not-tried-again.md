# A disk that had failed was not tried again, so old keys stayed and a mended rover stayed out

**Found** by independent tests of the clients, of the operator's tools and of the code, by models, on 0.3.0.

| Case | Showed |
|---|---|
| `full-disk-keeps-old-keys` | With a full store at a change of epoch, neither epoch's keys were ever erased, and there was no alarm |
| `keys-never-erased-after-read-only-start` | The keys stayed at the run of the start after the disk was mended |
| `stuck-after-full-disk-at-epoch`, `stuck-after-start-on-full-disk` | The rover stayed in the old epoch until a restart |
| `orders-refused-on-mended-disk` | An order waited for the next run, up to 10 minutes |

**Cause.** Each failure had its own flag and its own way to be cleared. A write was tried again only at a reading of the clock, of
which there is none between runs or after an epoch's end. Keys were tried again only after a good write. An epoch began only after a
good write. The key file kept the read-only descriptor that it had been opened with.

**Fix.** `daemon/faults.rs` holds what the disk has failed to do: save, erase keys, or begin an epoch. Each has an alarm, and all are
tried again every second until they work. If the node has nothing to write, the store is probed. An epoch
[no longer waits for the store](change-of-epoch-swapped-nodes-during-a-write.md), and one that cannot be read no longer ends the
process. The key file is opened for each erasure. Ended epochs are erased after every start, and a failure there no longer stops it.

**Tests.** The last four of `crates/station/tests/station/changeover.rs`.

**Cost.** A failing disk is written to once a second.

An epoch that begins on a read-only folder leaves no mark there, and `old-epoch-left-blocks-start` showed a start that then refused its own store.
A start now goes on in the next epoch if the store was written in it: `a_start_goes_on_in_the_epoch_of_its_store_though_its_folder_could_not_mark_it`.

Every start wrote the keys again. `rekey` takes that file's time for when a stopped station last had the clock, so a start now writes only if the two copies differ.

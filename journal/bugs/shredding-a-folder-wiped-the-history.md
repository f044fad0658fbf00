# Shredding the folder of one epoch wiped the history in every folder

Found by an independent test of epochs, by a model, before the history was released.

**How it showed.** In shredded-epoch-wipes-history the operator takes an epoch back and erases its folder, which holds the operator key, with `shred -u`.
The first folder's `history` was then empty, `provision` gave the number again, and two parts of a cut mesh committed run 34 with sums of 10 and 510.

**Cause.** Each new folder's `history` was a hard link to the last one's, so a fleet had one file. An empty history reads as a folder of 0.3.0 with no successor.

**Fix.** Each folder has a `history` of its own. The hard link is a second file, `history-link`, and `provision` reads both. The link stays because it alone
reaches a folder that has been moved away from the others. It is filled again with the next epoch.

**Test.** `an_epoch_whose_files_are_overwritten_as_it_is_erased_is_remembered` in `tests/epochs/history.rs`.

**Cost.** One more file in a folder. A folder that was moved away still misses the epochs made meanwhile, if one of those is shredded too.

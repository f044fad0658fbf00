# The mend of a lost epoch takes another station's folder, and outlasts a later epoch

**Found by** an independent test of the last fixes, by a model. It is fixed in part.

**How it showed.** A stopped rover 3 that had lost `keys` took the folder of station 4, and then refused its own. A running rover that was mended with epoch 1 began it alone, though epoch 2 had superseded it.

**Cause.** Both come with [the mend](bug-a-lost-epoch-took-no-new-one.md). `replace_lost_epochs` asked only a running station for its id, and never read a card that survived. The new epoch is then the folder's earliest, so it passes for the one in force. We kept the mend, since without it such a station takes no epoch at all.

**Fix.** The new folder must now match every `station.json` that is left. `a_station_that_has_lost_its_epoch_takes_a_new_one_by_hand_and_keeps_its_other_files` tests that, and the finder's case failed before it.

**What stays open.** A stopped station that has lost `station.json` too, and the superseded epoch: `rekey-turns-a-stopped-station-into-another` and `mended-station-begins-a-superseded-epoch`, in `known-issues`.

**Cost.** The fix costs nothing. With no `station.json` an operator's slip is not caught, and can make a clone. The mended rover is out until the later epoch begins.

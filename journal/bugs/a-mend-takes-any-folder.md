# The mend of a lost epoch took another station's folder, and outlasted a later epoch

**Found by** an independent test of the last fixes, by a model.

**How it showed.** A stopped rover 3 that had lost `keys` took the folder of station 4, and then refused its own. A running rover that was mended with epoch 1 began it alone, though epoch 2 had superseded it.

**Cause.** Both came with [the mend](a-lost-epoch-took-no-new-one.md). `replace_lost_epochs` asked only a running station for its id. The new epoch is then the folder's earliest, so it passed for the one in force.

**Fix.** The new folder must match everything that says whose the old one is: every `station.json` that is left, and the running station or else its store. Release 0.7.0 asked no store.
The check is that of a start, so it holds for every format, and also refuses another fleet's folder. A running station now treats an epoch that it has not entered like any that waits.

**Tests.** Both in `tests/epochs/lost_files.rs` failed before the fix, and the finder's two cases now pass.

**Relays.** A relay saves nothing, so each station's folder also has `owner`, which `provision` and every start write. `a_stopped_relay_that_has_lost_its_card_takes_no_other_station_s_folder` tests that.

**What is left.** A folder in which nothing has an id takes any station's, as blank hardware does. It must have lost `owner`, every `station.json` and any store.

**Cost.** `rekey` opens the store once, and only when it mends.

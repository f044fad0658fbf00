# A stopped folder was read in the wrong epoch

**Found** by following a lead that nobody had played. A rover that catches up on a change notes the new epoch in its store, and writes `identity/epoch-E` after the run. If it loses power between the two, only the store names the epoch.

`dropped --other`, and whatever else reads a stopped folder, then opened the store under the epoch before. If the change had added a field, they called a sound store unusable. `rekey` on such a folder was right.

**Fix.** They install the noted epoch in memory, as a start does, and write nothing.

**Test.** `a_folder_whose_epoch_only_its_store_names_is_read_in_that_and_takes_the_next_by_hand`.

# Copies of a folder could give a run two results, or displace a counted tally unreported

The manual listed both as not covered. A model that did not write the code showed them at 89fbf0b, in an independent test of the leads on loss.

## Two results

`known-09-two-results`: two rovers of eight are copied, and the fleet is split with the originals on one side. Each side has five, and both commit run 2, with sums of 100 and 7.

**Cause.** A copy looked like any restart, and a restarted rover counts toward a quorum.

**Fix.** A copy of the files differs from its original in one thing: the time at which its `identity` folder was made, or its inode where the file system keeps no such time. The store notes that with the first book. A rover
that starts with another is marked as a copy in its entries, and counts toward a quorum only if every rover is heard, until it has held a motion. So a whole folder that is put back from a backup is noticed too.

The test is `a_copy_of_a_folder_counts_toward_no_quorum_until_it_has_caught_up`. The cost is that a fleet whose folders have all been moved to other disks needs every rover for its first run.

**No rule covers an image of the whole disk.** Take three histories of eight rovers, whose quorum is five. In the first, rovers 3 to 5 die, and 6 and 7 restart. In the second, 0 to 2 die, and 6 and 7 restart. Both are owed a commit. In
the third, images of 6 and 7 run beside 3 to 5, and the originals beside 0 to 2, with no link between. Each side then holds the same bytes and hears the same frames as in one of the first two, so both commit. Only a larger
quorum moves that bound. A copy that has caught up while its original was away is in the same position, since it may just as well have been moved.

## A copy of a new folder

`known-09-copy-of-a-new-folder`: a folder that has never run is copied, and the copy is counted with 100. The original is heard later, and `season_sum` falls to 0 with no alarm.

**Cause.** Both first starts own the row with no claim, so the original's entry overwrote it before the original could see it.

**Fix.** An entry that names no book changes no value in a row that has been written. Its rover remembers what it has entered until it holds a book, and compares the row with that. If it did not write it, it reports a clone and recovers to the row.

| Option | Verdict |
|---|---|
| Every rover claims in the first run | Not built: run 0 would have no members |
| A new rover that aborts a run claims | Not built: every rover that is out of reach at first would lose a run |
| Only keep a tally from falling | Not built: an original with the greater tally would still displace the copy's |

The tests are `a_new_folder_that_was_out_of_reach_keeps_what_its_copy_has_had_counted`, and the control `a_new_rover_that_was_counted_and_missed_the_motion_takes_itself_for_no_copy`.

It costs a sound rover one run, if it was counted before it had ever heard a motion and its input has changed since. A rover that has been deaf from its first start is excluded once its input changes.

An original that restarted before it had seen a book forgot what it had entered, and its later entries then passed for the row's successors. We had thought that this needs a salt in every row.
It only needs those entries on the disk, so the ledger and the own entry now keep them until a book bears them out. The test is `a_new_folder_that_restarts_before_its_first_book_keeps_its_copys_tally`,
which was expected to fail before, and its control is `a_new_rover_that_was_counted_and_restarts_before_its_first_book_takes_itself_for_no_copy`.

[A birthmark](equal-copies-of-a-new-folder.md) has since replaced the comparison of values.
The images above have a test in `crates/search/tests/hand/clones.rs` that is expected to fail.

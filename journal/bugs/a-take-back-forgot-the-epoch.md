# Taking an epoch back forgot it, though stations could still begin it

Found by independent tests of the operator's tools and of epochs, by models, on 0.3.0.

| Case | How it showed |
|---|---|
| take-back-two-results | Two parts of a cut mesh committed the same runs, with sums of 10 and 510 |
| taken-back-hardware-keeps-keys | A lost spare held the leaf that its successor was given, and read every later epoch |
| two-take-backs-share-the-air | A third fence got the second one's air, and posts named the crew in 92% of runs |
| new-season-does-nothing | A season's number was given twice, so the real new season started nothing |
| away-during-take-back | A rover that began the erased epoch refused its replacement, which had the same number |
| taken-back-field-bars-rover | Such a rover refused every later epoch, which lacked a field of the erased one |
| by-hand-epoch-drops-retirement, moved-folder-undoes-retirement, full-disk-loses-operator-notes | A slip in `--after` took a retirement back without a word |

**Cause.** An epoch followed from the roster of `--after` alone. Two notes beside it held a path and a calendar. They were written last, for
the direct parent only, one of them only over the air, and any error was dropped.

**Fix.** Each operator's folder has a `history` of every epoch. A new one is appended and synced before it is made, in every folder of the fleet that
can be found: beside `--after`, or at a place on record. [A second file](shredding-a-folder-wiped-the-history.md) is a hard link where it can be, so a folder that was moved elsewhere on the disk gets the line too.
Number, season, leaves, air and moved relays all follow from the whole history. [The quorum](../the-quorum-of-an-epoch-taken-back.md) has its own entry.
A fleet that has taken an epoch back may drop fields from a store, and `provision` checks the fields of the line itself.

Release 0.3.0 left only a count of each folder's direct successors. If those show a take-back, or a folder is missing, the next epoch skips ten numbers and seasons and
half of the unused leaves, and refuses to go over the air to hardware whose leaf may have a twin.

**Tests.** `tests/epochs/history.rs`, with real folders of 0.3.0, and `tests/epochs/taken_back.rs`.
Three cases require in their set-up that the replacement has the erased epoch's number: away-during-take-back, taken-back-field-bars-rover and new-season-does-nothing.
They can no longer be set up as written. With that number raised by one they pass, and a number that is given twice was their cause. The suite holds the same promises in
`a_rover_that_was_away_leaves_an_epoch_that_was_taken_back_and_its_field`, `an_input_to_a_field_that_only_a_taken_back_epoch_had_is_kept` and `a_new_season_begins_though_an_earlier_one_that_was_taken_back_did`.

**Cost.** The folder of `--after` must be writable. Numbers have gaps. The announcement has layout 3, which is 2 bytes longer, and more for each epoch taken back.
[Fields and rows](a-take-back-dropped-inputs.md) were dropped with their epoch until 0.5.0.

# Two copies of a new folder that entered equal values passed for one

**Found by** an independent test of 2f147f1, by a model. It was a known issue of 0.5.0.

**How it showed.** A folder that had never run was copied, and each copy took an input of 100. Both called theirs `counted`, the sum was 100, and there was no alarm.

**Cause.** Both copies own the row with no claim. A new rover told its own row from a copy's [by its values](a-copy-passed-by-an-earlier-tally.md), and equal values say nothing.
Looking for the same mistake, we found two more cases:

| Case | What happened |
|---|---|
| The original had held a book in which its row was still empty | It was no longer checked at all, and overwrote the copy's counted tally |
| The original took an input and was off while the copy was counted | It recovered to the copy's row, and called its own input `counted` |

**Fix.** A first start draws a birthmark. The rover's entries and its row have it until it has committed a run as a member, and an entry with another cannot write the row. That replaces the digest of values, the list of first entries on the disk,
and the carriers' guess at whether an entry was heard. In the last case the copy's birthmark may have left the row, and a whole folder that was put back would look the same. The fate is then `unknown`, unless the receipt shows a later commit.

**Tests.** In `crates/search/tests/hand/clones.rs`: `copies_of_a_new_folder_that_enter_one_tally_in_one_run_are_told_apart`, `a_new_folder_that_has_seen_its_row_empty_keeps_…` and
`a_new_folder_that_was_off_while_its_copy_ran_…`. Each fails without the fix.

**Cost.** Frames 15 and store format 8. No run is longer. A new rover's entry has 17 bits more, and so has each row of a fleet's first motion, for which rovers listen about 15% longer. An order waits for its rover's first commit if its bid does not fit beside the birthmark.
Two copies draw the same birthmark by one chance in 32,768, or at worst one in 128 if every tally of a first census on a fence is at its full width.

**Tried and failed.** With whole birthmarks in every case, the first motion of a class that is short of room did not cross the fence, and a fleet that restarted after run 0 needed a run more to recover.
Sizing runs for them would cost every run of every fleet, for the sake of the first, and could change a released fleet's period. So they are shortened instead.
We also called every input of the last case `unknown`. The search showed a waiting client that was owed `counted`, which is why the receipt is consulted.

## Two cases with no birthmark

| Case | Fix | Test, which fails without it |
|---|---|---|
| A first motion that was over an eighth beyond its room kept no bit of any birthmark | It keeps 7 random bits, as far as twice its room allows. The fault tests of long motions pass unchanged | `a_first_motion_that_is_over_its_room_…` |
| A rover of 0.5.0 was off while its copy was counted, and after its upgrade called its own input `counted` | A rover that was never counted, and finds a row of the first term that it did not enter, says `unknown` | `a_new_folder_that_was_off_while_its_copy_ran_…` |

Such a motion is about a byte longer for each new rover. We first gave birthmarks an eighth of the room beyond the motion's own length, as claims have. That left the test's rows with at most one random bit.

## What stays open

A rover of 0.5.0 that went on entering runs while it was out of reach has an entry that is later than its copy's row. If it is upgraded before it has seen a book, it takes that row for an earlier one of its own, and overwrites it.
A birthmark that is drawn at the upgrade does not help: a sound rover that was counted and missed the motion would then take its own row for a copy's, and drop its later inputs.
Release 0.5.0 told the two apart by a list of first entries, which the upgrade to 0.6.0 drops. Bringing that list back would serve only a rover that goes straight from 0.5.0, and we have not built it.
The test is `known_issue_a_new_folder_that_is_upgraded_before_its_first_book_…`.

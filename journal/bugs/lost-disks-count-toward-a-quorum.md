# Rovers that had lost their stores counted toward a quorum, and so undid committed runs

Found at 89fbf0b by a model that did not write the code, in independent tests of the core on a fence and of the leads on loss.

## How it showed

- `two-disks-around-one-commit`: five of eight rovers commit a run. One loses its card just before the deadline, and one just after. Next morning
  those two and the three that missed the run are a quorum, and the sum falls from 500 to 300 for good, though three sound disks hold it.
- `known-07-too-many-disks`: eight of twelve lose their stores in a blackout. The sum falls from 10 to 0 while four sound disks hold the book.

## Cause

An entry said which book its rover held, but not that the rover had once held a newer one. Two quorums share f + 1 rovers, and a vote is exposed from its
save until the next commit, which spans two of the intervals in which f disks were allowed to go.

## Fix

An entry says whether its rover is behind: its store has no book, or `own-entry` is ahead of the store. `Book::admit` leaves such entries out of the quorum. A vote
always counts, since it is a save of the motion, and to hold any motion is to have caught up. The mark is a spare value of the commit's lag, so no frame grows.

A rover now saves an empty book as it first starts. Otherwise one that restarted before its first motion would take itself for wiped, and a new fleet with one rover off would never start.

| Rule | Verdict |
|---|---|
| Only a quorum of sound disks | Not built: putting back every store would stop the fleet for good |
| That, or every rover is heard | Built. If nobody is missing, no sound disk can hold more |
| Or the base is the book of the run just before | Built. No book can be newer, so a lost disk costs a running fleet nothing |
| A quorum that spares 2f disks, 441 of 800 | Not built. It would cost a sound fleet runs, and still fail at 2f + 1 |

Both judges owe a run wherever one of the three holds, which on a fleet with no lost disk is all that they owed before. They no longer excuse an undone run by wipes while any rover has kept its commit.

Tests: `crates/search/tests/quorums.rs`, `a_store_that_was_put_back_counts_toward_no_quorum_until_it_has_caught_up`, and `progress_is_not_owed_to_a_quorum_of_lost_disks` for the judge.

## Cost

One write at a rover's first start. After a blackout or an aborted run, a fleet with fewer than a quorum of sound disks waits for every rover, or for an epoch that retires
the missing. A rover now names no commit once that is 124 runs behind its book, where it was 255.

## What is left

An image of a whole machine that is put back has the same bytes as a machine that was off, so no rule can notice it. The quorum still spares 5% of those,
counted from the start of a committed run, and the manual now says so.

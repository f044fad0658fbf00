# A book of an epoch that had gone on by itself could stand for a later epoch's

Found at 89fbf0b by a model that did not write the code, in an independent test of epochs and hiding (`reinstated-rovers-undo-runs`).

Six rovers that were retired `--without-old-quorum` committed runs 21 to 24 in epoch 0, and were reinstated. Run 25 built on their book of run 24, and not on the fleet's, so
`season_sum` fell from 510 to 10. Their commit of run 24 also passed for proof that the fleet's had committed.

**Cause.** A run's number named its book. That holds only among epochs whose quorums are tied together by old rosters.

**Fix.** A book is named by an `Edition`: whether its epoch is at least that of the oldest roster that still counts, and then its run. Entries, the committee's name and the label of a
book in pieces all carry it, in bits that were spare. A commit proves an epoch only if the entry names the same edition.

We first meant to send the epoch's number. That would have lengthened an entry, whose room is in every class that has been provisioned, and two or three bits of distance would saturate
after a few epochs that were taken back. One bit is enough: among tied epochs the order of runs is the order of books, and the others matter only while no tied one has a book.

**Test.** `a_book_of_an_epoch_that_went_on_by_itself_is_older_than_any_of_a_later_one`. In the case the sum now stays 510. That the six commit at all is a bug of the installer.

**Cost.** No air time, since the bits were spare. The frames changed.

# Runs with too few rovers said `fetching-book` for ever

Found at 89fbf0b by a model that did not write the code, in an independent test of the core on a fence (`fetching-book-for-ever`). With 4 of 12 rovers on and the root restarted,
40 runs of 40 gave a reason whose advice is to wait.

**Cause.** The drafter blamed the book whenever any entry named a newer one, even if all the entries together were no quorum.

**Fix.** `Book::admit` counts all that were heard first. Gossip now takes its reason from the same function, so a lack of an old roster's quorum is `too-few-rovers` there too.

**Test.** `too_few_entries_are_no_quorum_whatever_books_they_name`. It costs nothing.

# `provision` took a first run just before the book's numbers end

Found by an independent test of the code against what it depends on, by a model: run-numbers-wrap. Run 4,294,967,295 committed with no members.

**Cause.** A row keeps its run in 32 bits, and `--first-run` had no limit.

**Fix.** It can be 2³¹ at most, which leaves 68 years at one run a second.

**Test.** `a_first_run_that_the_book_could_not_count_far_from_is_refused`. It costs nothing.

# While no run committed, each write grew, and results beyond 256 were never learned

**Found by** a model that read the code.

**Cause.** A rover keeps the result of each run that it saved and did not commit, since a later run may follow it. All were in one record, which every run wrote whole. With results of 3 KB that is 430 KB after a day.
The commit that proved them then passed them through a queue that drops all but 256.

**Fix.** Each result has its own record, which is written once, and the list has only the runs. Proven results are not held to the queue's limit.

**Tests.** `each_of_three_hundred_runs_that_nobody_committed_is_learned_once_they_are_followed`, which fails without the fix, and `the_record_of_format_7_is_read_and_no_decision_is_written_twice`.

**Cost.** The list still grows by about 8 bytes a run until the next commit, and the results stay in memory. Any bound on those would lose a result that nobody else has.

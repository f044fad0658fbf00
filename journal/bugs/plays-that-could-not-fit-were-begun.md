# Plays that could not fit were begun

**Found by** trying the largest fleets and reports that the manual allows.

| How it showed | Cause | Fix |
|---|---|---|
| `cluster` took 19,875 stations, which need 39,750 threads of the kernel's 32,768. `simulate` took their reports, which need over 100 GiB | Only open files were checked | Both work out the least threads and memory first, and refuse with the limit's name and a way on |
| `plan --reports 3800` for 2,500 rovers had taken 37 GB when we stopped it | It played as many runs at once as fit in 10 GB by the count of stations alone | It counts the reports too, and refuses one run that cannot fit. `--runs 0` plans without it |

For 10,000 rovers with 3,800 bytes, `plan` also blamed `timetable` for a window that was too long. A message that named `reports` went again once the window became one exchange, which has no such limit.

The estimates are below what was measured, and are held against all of the memory, not what is free. So a refusal is sure, and a play that only just passes can still run out.

**Test.** `a_play_is_refused_by_the_limit_that_it_passes_first`. The commands' refusals depend on the machine. Those of `cluster` and `simulate` were tried by hand, and `plan`'s was not.

# A station that the channel refused held the whole cluster

**Found by** an independent test of the clients and the tools, by a model.

**How it showed.** A rover was down while an epoch added an algorithm. After `fault heal`, no run was played for 300 s, and then `cluster` gave up.

**Cause.** The launcher holds the clock until each station that it has started is on the air. The channel refuses one of another class, and only an operator can change that.

**Fix.** Once every station that it waits for has been refused twice since anyone last arrived, the launcher warns and goes on. One refusal is not enough: after the channel restarts, it can refuse the first stations until most are back.
`check` still holds that rover to the runs for which it was up, so such a record misses progress until the rover is given the epoch.

**Test.** `the_runs_go_on_when_a_rover_comes_back_that_missed_an_epoch_of_another_class`.

**Cost.** Nothing.

## It was blamed for the runs in which it was down

A test of this fix, by a model, found that `check` also blamed the rover for the runs in which it was down, if the cluster ended while it was refused. Its clock stands at its crash, so it answers the last questions with `pending`.
`check` now passes over such an answer while the rover has told no later outcome. It still fails the record for the runs that the rover was up for. Recording the refusal as a fault would have excused those too.
The tests are `a_refused_rover_owes_no_outcome_…` and `a_rover_that_finds_no_clock_…`.

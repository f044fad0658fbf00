# New hardware says `waiting` of a lost input until a run after the first question

**Found by** the project's own test of a cluster whose rovers are replaced under load. It is open, and no fix has been tried.

**How it showed.** A rover took 5 and 13, and was replaced before a run counted them. The new hardware was a member of ten runs. Asked then for the first time, it called both `waiting`.
Promise 3 has a station tell a lost input's fate once it has committed as a member, so `check` owed the sum both inputs, and failed the record. The sums were right.

**Cause.** It came with [the fix for an input that came back with its hardware](bug-a-lost-input-came-back-with-its-hardware.md). New hardware may say `lost` only once a committed run has dropped the earlier
hardware's row, and only a question makes it ask for that. We kept that fix, since the bug before it counted an input twice, and the one before that dropped inputs from a sound disk.

**Test.** `known_issue_new_hardware_tells_a_lost_input_at_the_first_question` is the test that failed, with the same load, played up to eight times until it shows. `check` is unchanged.
`new_hardware_is_owed_runs_once_the_cluster_runs_it_in_its_epoch` now plays the same steps with no inputs, so it asks less than it did. Give it the load back with the fix.
A second reader, a model, noted that this is not as strict: the expected failure would also accept a real loss, and hides any other breach in that report.

**Cost.** A client that goes on asking learns `lost` a run or two later, and sends the input again. One that asks only once, as `cluster` does at its end, never learns it.

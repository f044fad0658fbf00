# Two overlapping thefts were both lost

**Found by.** The project's CI, and then an independent test of the known bugs.

**Seen.** A run spread a retirement while one theft was being signed. A second theft merged the first, and both exited 0. The retirement won.

**Cause.** Each command looked only at the change that the station held, and not at one that this had displaced.

**Fix.** A theft waits by default. With `--no-wait` it goes by every rival that the folder has made. See [A theft is a standing goal](../a-theft-is-a-standing-goal.md).

**Cost.** None beyond that wait.

**Test.** `stolen::commands_that_overlap_keep_each_other_s_changes`, in `tests/epochs`.

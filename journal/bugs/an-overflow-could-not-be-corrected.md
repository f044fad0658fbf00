# A rover that overflowed as it recovered stayed out for good

**Found by** an independent test. A rover lost both logs, and took so much that its row and its inputs did not fit the tally together. It stayed excluded for 300 runs. A correction got `busy`, and its log grew with each run.

**Cause.** A recovering rover took no correction. Had it taken one, the inputs were laid on the row one by one, and the first overflow ended that. And each failed try drew a new salt, whose entries stayed in the log.

**Fix.** A rover that has seen the overflow takes corrections of its pending inputs. Only the totals that an entry will hold must fit. It keeps its salt.

**Not taken.** Dropping the input that overflows would need no operator, but would give up an acknowledged input on a sound disk.

**Test.** `a_correction_ends_the_overflow_of_a_recovery`.

**Cost.** None in air or format.

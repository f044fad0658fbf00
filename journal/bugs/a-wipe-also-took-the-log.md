# The stand-in's `wipe` also took the log

**Found by** an independent test of the stand-in.

**How it showed.** The manual says that `wipe` and `rollback` strike the store, and that a lost store loses no input. Yet both lost an acknowledged input for good, and `check` said "2 lost with a disk" and PASS.

**Cause.** Both faults also removed the log's second copy. So the stand-in had no way to lose a store alone, and the judge excused a lost input after any lost disk.

**Fix.** `wipe` and `rollback` now leave the second copy, in `cluster` and in `simulate`. A `log-kept` event tells the judge, which then allows neither `lost` nor `unknown`.
The old faults are `wipe-all` and `rollback-all`, and the tests that rely on a lost log use those.

**Tests.** `a_lost_store_loses_no_input`, and the lie "an input that goes with a store" in `tests/stand_in/falsified.rs`.

**Cost.** A scenario that means to lose the log must use the new names.

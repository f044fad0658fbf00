# A run that the disk aborted had no reason

**Found by** an independent test of runs, orders and recovery. A rover with a full disk aborted four runs, and no report said why, though the alarm sent the reader there.

**Cause.** The reason came from the carrier, which had seen the run decided. It is the node that aborts a decided run, if the disk has not saved its motion.

**Fix.** Such an abort has the reason `not-saved`.

**Cost.** A client that lists the reasons needs the ninth.

**Test.** `a_run_that_the_disk_aborts_says_so`, in `crates/station/tests/station/alarms.rs`.

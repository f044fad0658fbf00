# With no fence, an epoch that spread late cost a run

**Found by** the developers, in the test of [another fix](a-late-shorter-period-told-false-aborts.md). The station of `--via` was cut off until after the first run. The run in which it came back aborted at every rover.

**Cause.** A station held an epoch from the notice back until the deadline, but not one from the gossip. That reaches everyone in mid-run, and each left the run at once.

**Fix.** A station that is with its fleet saves such an epoch and passes it on, and takes it up at the deadline.

**Test.** `with_no_fence_an_epoch_that_spreads_late_costs_no_run`, in `tests/epochs/missed.rs`, failed without the fix.

**Cost.** A thief reads the result of the run that used to abort.

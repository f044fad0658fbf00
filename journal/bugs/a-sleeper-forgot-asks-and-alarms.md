# A rover that slept between runs forgot asks and alarms

**Found by** an independent test of runs, orders and recovery. In a fleet that is switched off between runs, a rover with no neighbour never learned a run that it had missed. And a sleeping rover raised no alarm after six aborts in a row, or four runs with a dead relay.

**Cause.** All three take more than one run, and were kept only in memory. A distant holder answers an ask in the run after it has heard it.

**Fix.** A rover saves the asks with the run's outcome, whenever they have changed. They now outlast a change of epoch too. The alarms need nothing new on the disk: a start reads its outcomes back to the second commit, counts the aborts, and takes `relays_down` from the results.

The alarms for a clone and a lost disk are raised in the run that shows them, so a sleeper has them at that deadline. They are not recalled.

**Cost.** One small optional record, and no further sync.

**Tests.** `distant_rovers_that_sleep_between_runs_pass_on_a_result` in `crates/sim/tests/sim/fenced_orders.rs`, and two in `crates/station/tests/station/alarms.rs`.

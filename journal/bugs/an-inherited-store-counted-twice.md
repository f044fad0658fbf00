# A store that two machines ran on counted its inputs twice

**Found by** the author of [keeping the row of replaced hardware](returning-hardware-dropped-its-inputs.md), a model, by reading. An independent test, by a model, showed a plainer way as `old-store-given-late-counts-twice`. No release has it.

**How it showed.** New hardware started once, and was then given the store of the rover that it replaced. It counted the 500 on that store. The earlier hardware came back, and counted it again. In a test of the core, hardware that came back on its replacement's store doubled that one's last input too.

**Cause.** The kept row was dropped by an entry which said that its folder was a copy. That ends with the first motion held, heard or not, and is never said if the own entry is later than the store.

**Fix.** A ledger notes the epoch in which the hardware that began it joined, and the own entry carries that on. A rover with an earlier machine's ledger says so in one bit of its claim's salt, and enters no values until it has committed a run that has dropped the kept row. One with a later machine's ledger recovers to the row as it is.

**Tests.** `a_store_that_both_machines_have_run_on_counts_once` and `hardware_that_is_back_on_its_replacement_s_store_counts_that_once`. Both fail without the fix.

**Cost.** Hardware that joined after the first epoch has 15 random bits in its salt. One byte in the ledger, and in the own entry.

**Tried.** Saying so only after the recovery excluded a reinstated rover from a second run, which `shorter_runs_and_a_reinstated_rover_cost_one_run_and_no_tally` caught.

**Since then.** This is the fix of 0.6.0. The inputs of earlier hardware are now [settled by the first run that counts its replacement](new-hardware-says-waiting-once-more.md).

# Posts heard an added rover retire

**Found by** an independent test of the hiding. In a fleet that runs `sites`, the first added rover was marked `retired` in the scenario. Runs then moved by 3.6 s within the period, which no other rover's retirement does.

**Cause.** A scenario does not say what a retired id was, and one that follows a relay's row is taken for a relay. The class was fitted to the algorithm on that count, so it had state for one rover fewer. The history then corrected the count, but not the state's size.

**Fix.** The count is corrected first, and the class is fitted again if that changes the number of rovers.

**Test.** `no_rover_s_retirement_by_its_role_changes_the_class`, in `tests/epochs/hiding.rs`, and `finds/posts/retiring-an-added-rover-is-heard`.

**Cost.** A fleet that already plays the smaller class changes back with its next epoch.

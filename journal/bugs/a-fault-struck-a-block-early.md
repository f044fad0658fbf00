# A fault at a block's first slot could strike a block early

**Found by** CI, once a new fence had changed the timetable.

**How it showed.** `cells_have_the_simulator_s_covers_and_calls_and_all_its_rovers` crashes stations at the poll's first slot. In the audit's model four such listeners still called, as they had pledged, and in the simulator they did not.

**Cause.** A fault's time is a share of the run. The simulator cut the fraction off the nanoseconds that this gives, so it could land one short, in the block before. The listeners then died before their pledge.

**Fix.** It rounds, as the model does. The test is unchanged, and there is no cost.

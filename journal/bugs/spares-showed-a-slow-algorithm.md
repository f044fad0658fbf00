# Spares fell silent while an algorithm overran, which showed an input

**Found by** an independent test of the radio, by a model, as `spares-show-a-slow-algorithm`. A post heard 771 frames a run, and 747 once a reading had made the algorithm outlast the gap between runs.

**Cause.** Every station waited for the algorithm before it went on. A relay kept its schedule meanwhile, with filler. But a spare plans from the roll call, so it had no plan while it waited, and none if its relay had sent filler.

**Fix.** A relay or a spare waits only until the next run begins. It then goes on as one that missed the motion, and rovers hand it the book. It starts no further work until the old one has ended.
A spare's plan for a silence no longer asks the node, so that wait cannot make a later plan late.

**Test.** `a_spare_stays_at_work_while_the_algorithm_overruns`.

**Cost.** After such an overrun the relays lack the book, which costs no run where rovers are spread out, and two or three where they are all in one cell.

**A parked rover** must still wait, so [its roll call is answered for it](a-parked-rover-s-spares-rested.md).

**At a change of epoch** that wait was still too long, since the change has syncs of its own to do before the next run. An independent test of the fixes, by a model, showed it as `spares-show-a-slow-algorithm-at-an-epoch`.
The wait now ends with the epoch. Its test is `relays_and_spares_change_epoch_between_runs_while_the_algorithm_overruns`.

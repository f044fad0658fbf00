# A visitor that restarts never learned older results

**Found by** the author of [the first fix](a-visitor-never-learned-older-results.md), who left it open. A rover that was switched on for one run at a time never learned the results, or the orders to all, of an earlier long absence.

**Cause.** Its fresh runs and its backlog take turns, and a start forgot whose turn it was.

**Fix.** The results that it holds show that. If the latest counts it and the one before does not, it was a visitor. If it also lacks the one before, that visit went to the backlog. A start draws its stretch of the backlog by lot, since it does not know which it has asked for in vain. A rover that had stayed for two runs asks for its fresh results first, as before.

With that alone, every other answer still failed. The acceptors repeat each ask, and the asker noted its own as one to answer. After a restart it offered the results that it had just learned, and the fence delivers only the oldest that is asked for. A rover now passes over its own ask.
The trace also showed that an echo with no ask was noted as an empty one. Those pushed out the asks of rovers that had left, and were saved in every run.

**Cost.** No air, and no format. **Test.** `so_does_one_that_restarts_for_each`, with its limits unchanged.

# An opposite change was dropped

**Found by.** An independent test of changes of the fleet.

**Seen.** `fleet voters --all --wait` behind `fleet voters IDS` exited 0 at once, and the first change stayed.

**Cause.** The goal was compared only with the epoch in force.

**Fix.** It must also hold in the pending epoch. Otherwise the command waits its turn.

**Cost.** None.

**Test.** `repeats::a_change_that_undoes_the_one_under_way_is_made`, in `tests/epochs`.

# States went back when every voter lost a committed run

**Found by** reading. The promises assume that some voter keeps its disk. If none does, the relays still have the run's motion, and built on it to save the tallies. But a motion has the states from *before* its run, and only rovers can take the step. So the next result said that it followed the lost run, and lacked that run's step. In the test, nine sites that a committed run had given out were free again.

Reading showed two more of the kind. A state from before a new season came back in it, and a relay that had never been given a state took the default one.

| Option | Verdict |
|---|---|
| Do not build on that run | Not built. It is consistent, but undoes a committed run that the fence could have kept |
| Send the lost motion again, beside the new one | Not built. A run has room for one and a quarter |
| Rovers take the missing step as they open the motion | Not built. An algorithm may take any time, and a vote must not wait for it |
| **The motion names the runs that its state lacks, and writes no row** | Chosen |

The members of such a run are the rows that it wrote, and they are still there. So a rover takes the missing steps as it settles the motion, and then the run's own. If that run is lost too, the list grows. The list is saved among the motion's states, so no record changes. On the air it is a third case beside "no state" and "a state", whose bytes stay, and an older build cannot read it.

**Cost.** In a fleet whose algorithms have states, that one run has no members. It had only the few that had not voted. The step is taken with memo fields at 0, which is all that a `Stateful` algorithm can enter in its own.

**A motion with no state.** If no state had reached the root in time, the run was at first passed over whole, with its tallies. A relay now uses a state that came after the draft, or that the motion had no room for. And the census needs none: its state is the sitting coordinator, and a run with no members unseats that anyway. The test is `a_run_that_every_voter_has_lost_stands_though_its_motion_lacked_the_state`.

**What is left.** If the state of `sites` or of a custom algorithm never reached a relay, nothing has it any more. The run is then passed over whole, and `follows` says so. Building on it with an older state would give out sites twice without a sign. Refusing to draft without the state would abort owed runs in plain use, whenever a small fleet's parcels go to a rover that has missed a run. Neither was built.

**Test.** `a_run_that_every_voter_has_lost_keeps_its_states_however_often_that_happens`.

**Since 0.15.0** every proposal carries [the state and each step since](../a-table-that-relays-keep.md#states), so nothing is left.

# An input was `unknown` if its store was lost after a return to another wrong time

**Found by** an independent test of wrong clocks, by a model: second-wrong-clock-leaves-a-fate-unknown. Release 0.5.0 has it too.

**How it showed.** A rover took an input on a clock at run 400, started again on one at run 200, lost its store, and started on the right clock. The input was in no sum, and was `unknown`, so no client sent it again.

**Cause.** The return to run 200 moved the input to an earlier run, but still to one after the right time. [The recovery](a-store-lost-on-a-wrong-clock.md) placed only sessions that had never been moved.

**Fix.** It also places a session that was moved to a run beyond the restart. No run can have counted that one either.

**Test.** `an_input_whose_store_is_lost_after_a_return_to_another_wrong_time_is_lost`, seen to fail without the fix.

**Cost.** Nothing.

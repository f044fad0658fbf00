# A slow algorithm held up every client, and SIGTERM

**Found** as a known limit of 0.3.0, and shown by `known-26-slow-algorithm-hangs`: while an algorithm took 60 s, the station answered
nothing and did not stop.

**Cause.** The algorithm ran under the one lock on the station's state, which every answer and the stop take too.

**Fix.** `Node::work_due` gives the driver the work that a reading would cause, and `take_work` takes the result back. The daemon does
it on a thread of its own, with no lock, and leaves that thread behind when it stops. A driver that does neither gets the same result
from `advance`, as the simulator does.

That work includes `Algorithm::memo`, and old keys are erased meanwhile. The settling of a saved motion at a start, and the close of a run by an epoch that
arrives late, still run where they did.

**Test.** `an_algorithm_that_never_ends_holds_up_neither_clients_nor_a_stop`, on both clocks.

**Cost.** One short-lived thread for each run.

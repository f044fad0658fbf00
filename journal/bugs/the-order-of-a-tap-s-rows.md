# The order of a tap's rows named the mesh

**Found by** an independent test of hiding, by a model, at 89fbf0b. Case: `tap-row-order`.

**How it showed.** With no fault and posts in two holes, a classifier on the order of rows within a slot named the mesh in 300 runs of 300. The same
order told committed runs from aborted ones. `audit taps` said pass.

**Cause.** A slot's rows were written in the order of the speakers' ids. Rovers have lower ids than relays, so an early row meant that a rover had spoken in
place of the listener, which is the one thing that the cells hide. The air did not leak: the record of it did.

**Fix.** The tap itself holds back a slot, and writes it in the order of the posts. Both formats, the simulator and every shard go through that one place.
The case now scores 47.7%. [The audit](an-audit-that-passed-unearned.md) reads the order too.

**Test.** `a_tap_does_not_show_in_which_order_a_slot_s_speakers_came`, for both formats, with a control in which the posts hear other frames.

**Cost.** None on the air.

**Seen to fail.** The test fails if the tap writes each frame as it comes.

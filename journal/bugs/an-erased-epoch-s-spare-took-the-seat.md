# The spare of an erased epoch took the true rover's seat

**Found by** an independent test of [the fix to the stand-in's seats](the-wrong-hardware-had-an-id-s-seat.md), which made this bug. A replacement was taken back, and its spare was switched on later. The true rover told a committed run as aborted.

**Cause.** The channel preferred the hardware that had joined later, and did not know which epoch either was in.

**Fix.** A station names its epoch in its hello, and again at each changeover. Of two machines that both claim the run, the one in the later epoch has the seat. Copies of one folder are ranked as before.

**Test.** `the_spare_of_an_epoch_that_was_taken_back_gets_no_seat`, in `tests/changes.rs`, which fails on 0.13.0, and `finds/sooner/spare-of-an-erased-epoch-takes-the-seat`.

**Cost.** The channel must be upgraded before its stations.

# With no fence, a station that was cut off began a change alone

**Found by** an independent test of changes of a running fleet. The station of `--via` was cut off just after `fleet stolen`, and began an epoch that no other had.

**Cause.** A station waits for word that its change [has spread](../a-theft-in-three-runs.md#a-station-that-alone-has-the-change), but only a fence gave that word.

**Fix.** With no fence, a neighbour's frame with pieces of the announcement, or with its roll, gives it too. A station sends those only once it has checked the signature.

**What is left.** That shows that one other station has it, and not that most have. A fleet of two rovers does not wait, since the other may be the stolen one.

**Test.** `with_no_fence_a_rover_that_is_cut_off_waits_with_its_change`, in `tests/epochs/field.rs`.

**Cost.** None.

**A first attempt went too far.** It also held the change back at a stopped station, which then kept the epoch that the change cancels, and took that one's announcement again. `a_later_epoch_cancels_one_that_starts_no_sooner` caught it. With no fence, only a station that runs now waits, so one that is given a change while stopped can still begin it alone.

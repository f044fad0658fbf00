# A rover that the channel refused had no deadlines

**Found by** the outside check of the promises.

**How it showed.** In the stand-in, a rover that was cut off over a change of timing said `pending` past its deadlines, if it held another epoch or had seen no run. A real radio would have told it the time.

**Cause.** The channel does tell the time to a station of another epoch. But one that held several epochs tried them in turn for ever, and took no time meanwhile, since that would have ended its tries.
One that had seen no run was taken for new hardware whose epoch has yet to begin.

**Fix.** A station that has been refused for each of its epochs rests in its own, and takes the time there. It tries them again when it gets a new one, or when the channel plays another.
The refusal now describes the runs that the channel plays, so that a station can tell. A station of the first epoch takes the time whether or not it has seen a run.

**Tests.** `so_does_one_that_holds_an_epoch_which_was_taken_back` and `so_does_one_that_has_seen_no_run`, in `tests/changes.rs`. Both fail without the fix.

**Cost.** None was measured.

**Left open.** On the real clock, a rover that has missed a longer period counts runs faster than its fleet. The channel tells it none beyond the fleet's next, since it could not rejoin until the fleet had got there. No fix was tried.
A rover that has missed an epoch by hand gets no time either, since the channel takes it for another fleet's.

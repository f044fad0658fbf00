# A change that outlived a loss of stores showed rovers

**Found by** a reading of the first fix for this kind, and then by seeded twins, which also found a second way in.

**Seen.** The relays lost their stores after a change was signed. Posts heard it begin only in the fleet whose rovers were on.

**Cause.** The change stayed on offer through the recovery. And a rover's snapshot could name it, though no relay had voted for that.

**Fix.** A voter that has recovered since the signing does not help to name the change, and marks count as proof that no vote was cast. [The design](../a-change-never-waits-for-a-rover.md) has the options.

**Cost.** Such a change lapses, unless it is a theft.

**Tests.** `a_change_that_has_waited_for_a_recovery_never_begins_…` and `nor_does_one_that_was_named_begin_…`.

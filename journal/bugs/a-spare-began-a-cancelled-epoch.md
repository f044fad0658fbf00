# New hardware began an epoch that was cancelled

**Found by** [an outside test of thefts](../a-theft-in-three-runs.md#what-is-left). A theft cancelled the epoch of new relays that had been put up and switched on. They began it all the same, and 22 of them cost three runs.

**Cause.** A station neither sent nor listened before its first run. We had taken it to have no key for that, but the notice's key outlasts epochs, and a fence's last notice before an epoch carries that epoch.

**Fix.** On a fence, a station that waits for its first run listens to each notice.

**What stays.** Hardware that is switched on later starts as any station does that has missed an epoch. To listen for a run before sending would cost every sound spare a run.

**Test.** `hardware_that_waits_for_a_cancelled_epoch_does_not_begin_that`, in `tests/epochs/field.rs`, failed without the fix. A modem was not played.

**Cost.** Its receiver is on for each notice while it waits. It sends nothing, so posts hear no change.

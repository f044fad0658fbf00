# Longer phases ran into the air of an epoch that 0.5.0 had placed

**Found by** an independent test of the fixes, by a model, as `upgrade-overlaps-two-epochs`, before any release had it. After the upgrade, two epochs on `802.15.4` shared 5 s of air, in which a relay that had missed one would show the crowds.

**Cause.** Release 0.5.0 began an epoch's run at the deadline of the last one's. [The longer phases](phases-too-short-for-poor-links.md) stretched both, and left the new one where it was. We had seen that hazard, and wrongly taken it for rare.

**Fix.** Two silences lie between those runs' frames, so a run gets the longer phases only if they add no more than that. That was [still too much](longer-phases-outran-a-noted-deadline.md).

**Test.** `longer_phases_end_before_the_frames_of_an_epoch_that_an_earlier_release_placed`.

**Cost.** `802.15.4` and slower radios keep the lengths of 0.5.0, and so its limits on poor links and long results.

**Not built.** A mark in the roster and in announcements could give every new epoch the longer phases, on any radio. Until then it is `known_issue_on_a_slow_radio_a_rover_learns_thirty_long_results`.

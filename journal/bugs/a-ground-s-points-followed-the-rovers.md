# A ground's points followed the rovers, and an audit kept an assumption to itself

**Found by** an independent test of the hiding, by a model, as two leads.

**The ground.** Two pieces of a track can join into a line whose last step is very long. `plan` put a point half way along it, so that the saved line would not be refused as having a stray end. It did so only if no rover stood near that end. The fence was the same on the three grounds that were tried, but the ground is public and must not follow the rovers at all. The point is now put there wherever they stand.

**The audit.** `audit A B` gives both meshes the relays' faults and moves of either, since posts hear those and they say nothing of the rovers. So it passed two scenarios whose own taps differ, and only the manual said why. It now warns when the two scripts differ. To refuse such pairs would refuse nearly any two generated canyons, and promise 4 is about their rovers.

**Tests.** `nor_does_the_ground_show_whether_a_rover_stands_at_a_track_s_far_end` and `an_audit_says_that_it_gives_both_meshes_the_relays_faults`.

**Cost.** None.

# The fence of an area followed the rovers

**Found by** an independent test of the hiding, by a model, as `fence-of-an-area-follows-the-rovers`. Two fleets were planned on one `--area` in degrees. None of 35 relays stood within 5 m of one of the other fence.

**Cause.** Degrees are laid on a plane at the middle of the ground, or with none at the median rover. An area was read later, and never counted. The search for a fence is sensitive to that plane.

**Fix.** With no ground, the plane is at the middle of the areas, whether they are in the folder or given by `--area`.

**Test.** `the_fence_of_an_area_in_degrees_does_not_follow_the_rovers` tries all three ways of giving them. It failed before the fix.

**Cost.** None. A folder that was planned earlier states its origin, and keeps it. To be rid of the rovers' trace, plan again from the positions.

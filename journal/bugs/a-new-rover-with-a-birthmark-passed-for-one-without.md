# A new rover with a birthmark passed for one without

**Found by** the search, in seed 1292 of the control of `plant-bugs`. It was in no release.

**How it showed.** A rover's store was put back before it had committed as a member. It called its lost inputs `unknown`, so no client sent them again. Release 0.6.0 passes that seed.

**Cause.** [The doubt for an upgraded rover that drew no birthmark](equal-copies-of-a-new-folder.md) did not ask whether the rover had one.

**Fix.** It now does.

**Test.** `a_new_rover_on_an_old_store_tells_its_lost_inputs`, whose seed failed before.

**Cost.** Nothing.

**Wrong guess.** We first suspected the new rule for twins of a key. The seed failed on a build from before that.

# The audit passed turns that it had not played

**Found by** an independent test of the air, by a model, as `audit-passes-unplayed-turns`. Two meshes had one fence, and one had fixes beyond the fence's bound. The audit passed them at 50.0%, and on real
processes a count of frames named the mesh in 99% of runs.

**Cause.** The default audit plays no turns, and [took them to be alike](an-audit-that-passed-unearned.md) if the fences were. But a relay is silent on a poor fix, and what a post hears of the turns also depends on its place and on the terrain.

**Fix.** Turns count as alike only with the same fence, the same paths from its stations to each post, the same shadowing, the same error in fixes beyond the bound, and the same failures and receiver. Otherwise there is no pass, and a leak is still a leak.

**Test.** `meshes_whose_posts_would_hear_other_turns_get_no_pass`, with a control that passes. It was seen to fail without the fix.

**Cost.** Such meshes need `--with protocol=on` or `audit taps` for a pass.

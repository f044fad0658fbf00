# Posts could hear that an epoch had begun

**Found by** an independent test of the hiding, by a model, as `first-run-of-an-epoch-is-heard`. If the root had restarted just before an epoch, another relay sent the launch than in a twin fleet with no epoch.

**Cause.** A relay that has just started yields the launch to one that has played the last run. A new epoch cleared that memory at every relay, so the root no longer yielded. It also cleared whether a relay had been heard badly, which decides the root.

**Fix.** Both now stay with what the relay has measured, and so outlive any epoch that keeps the fence.

**Test.** `relays_plan_an_epoch_s_first_run_like_any_other_whichever_has_just_restarted`. It failed before the fix.

**Cost.** None.

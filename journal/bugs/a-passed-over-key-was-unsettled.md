# A key that no row could have was `unsettled`

**Found by** the search, in seed 7000539 of `--own-entries --orders --epochs`. Release 0.11.0 fails it too.

**How it showed.** A write landed and was told as failed, and the store was backed up. That backup was put back beside a later log, so the start listed the input as dropped. Its client repeated the key, as `not-saved` tells it to, and got `unsettled`.

**Cause.** Every dropped key was unsettled, though a gap is only one way to be dropped.

**Fix.** A dropped input whose first sending is beyond the horizon is taken again, as a resend from that time. That costs nothing.

**Test.** That seed, in `the_seeds_that_once_failed_pass`.

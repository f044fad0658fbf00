# `submit` called a wait a refusal

**Found by** the seasons, in 4 of 36, once their judge allowed `undated` only to a client whose notes cannot vouch.

**How it showed.** `submit --timeout 1` went to a spare that had just restarted. It ended with "refused: the station has lost keys", and told its user to vouch for the key. The notes were whole, and the same command a run later would have been taken.

**Cause.** A recovering station answers `busy`, with a `resend` for those who know that their key is new. When its time was up, `submit` took any answer with a `resend` for the final `undated`.

**Fix.** Only an answer that cannot be tried again is a refusal. Any other gets the usual advice to offer it again. It costs nothing.

**Wrong guess:** that the station gave too short a lapse while it recovered, or that the client read its status too early. That race was real and was mended, and these failures went on.

**Test.** `test_submit_calls_no_wait_for_a_recovery_a_refusal`.

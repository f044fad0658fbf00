# A repeat at an old image left a lost input `unknown`

**Found by** the fault test of a season, in two seeds.

**How it showed.** An input was acknowledged, and lost as an old image was put back. A second client repeated its key there, and was told to wait. The first then heard `lost`, but its resend was `unsettled`, and it ended `unknown`.

**Cause.** Each client notes what the status gives, and the earliest line dates the key. The image is sure only of an old run, so the later sending's line fell within the horizon.

**Fix.** A later sending notes the first one's line again. It notes its own only if that line is ahead of the clock, or if it resumes from a receipt.

**Cost.** One more read of a file of notes for each sending.

**Test.** `test_a_lost_input_is_resent_though_another_client_has_noted_it_at_an_old_image`, which failed before.

# A paused gateway went by an answer from before its pause

**Found by** its own test, which failed in one play of three on a busy machine.

**How it showed.** A gateway was paused. Its rover counted a key from `submit` and lost its disk. The gateway woke, took a repeat of that key for new, and counted it twice.

**Cause.** It noticed the pause, and compared its keys with the log's again. But the pause could fall between a question to the station and the use of the answer. That old status said that no keys were forgotten, and the comparison believed it.

**Fix.** The gateway notes when each doubt began, and no status or list of keys that it asked for before then can lift it. It reads `forgot_keys` after the list, and not before.

**Cost.** One more request, when the list has a gap.

**Tests.** `a_listing_from_before_a_pause_lifts_no_doubt`, and `test_a_gateway_that_was_paused_doubts_what_another_may_have_taken`.

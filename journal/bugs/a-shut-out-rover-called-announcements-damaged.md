# A rover that was to be shut out called sound announcements damaged

**Found by** a random season of the real commands. The rover raised that alarm for each later announcement.

**Cause.** An announcement travels as its difference from the one before. The rover tried only the epochs that it had keys for, so what it restored had no valid signature.

**Fix.** Such a rover passes over what it cannot restore. It still hears the whole announcement in the notice, so a take-back reaches it as before.

**Test.** `a_rover_that_is_to_be_shut_out_calls_no_later_announcement_damaged`, in `tests/epochs/over_the_air.rs`.

**Cost.** None.

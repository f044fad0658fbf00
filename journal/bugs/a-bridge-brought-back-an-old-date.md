# A bridge brought back an old date

**Found by** CI on a busy machine, where `test_a_bridge_that_returns_brings_back_nothing_old` hung.

**How it showed.** Base camp's station was down when a bridge reconnected. Camp's broker then kept the date that the office had retained, which was two runs old and not marked `stale`. It did so in 33 plays of 170.

**Cause.** A gateway whose station is silent gives no date to senders that ask. The same flag meant "the broker holds another date", so it did not replace that either.

**Fix.** A gateway that hears an old date of its own publishes the last again, stale or not. It leaves another gateway's alone while it is stale, since that one may be current.

**Test.** The same, which then passed 65 plays of 65.

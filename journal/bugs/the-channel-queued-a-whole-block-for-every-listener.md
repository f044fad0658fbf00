# The channel queued a whole block for every listener

**Found by** playing 10,000 rovers with 128 bytes of reports as processes, which had not been done.

**How it showed.** `benches/large 10000 128` stood still in the window's spread, with all 32 cores busy. The kernel then killed the channel, on a machine of 128 GiB.

**Cause.** In a spread every rover hears every piece, which here is over 2.3 MB each. The channel passed a frame on as soon as it had it, and is far quicker than 10,000 stations that share its cores. Nothing limited what it queued for one.
Each station's radio then kept a copy of every frame until its next question, which for a rover comes after the block.

**Fix.** On the virtual clock a station confirms each 64 KiB that it hears, and the channel sends no third batch before it has. The confirmation is the existing ping. So a station that is stopped owes an answer, and is given up on like any other.
Looking at the socket's backlog instead would have needed a poll, and would have waited for ever for a stopped rover that owed nothing. The radio passes its frames on once it has 64.

**Cost.** One more answer for each 64 KiB. Stations hear the same frames in the same order.

**Test.** `a_station_that_does_not_read_is_sent_little_and_then_the_rest`. [The limit at full size](../the-limit-at-full-size.md) has the memory before and after.

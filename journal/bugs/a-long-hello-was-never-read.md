# The channel never read the end of a long hello

**Found by** an independent test of the system's limits. With `max_degree = 800`, or with the longest reports, no station attached and `cluster` hung. The channel logged nothing.

**Cause.** A hello lists every phase of the timetable, here in 4,742 bytes. The channel read 4,096 of them and waited for another event, which an edge-triggered poll never gives. Its three other readers already looped.

**Fix.** It reads until the socket is empty, or holds more than any hello may.

**Cost.** None.

**Test.** `a_first_message_of_the_greatest_length_gets_its_answer`.

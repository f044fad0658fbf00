# One message from a shard made the channel panic

Found by an independent test of the stand-in, by a model: `shard-message-kills-channel`. A beat with the largest air time overflowed the real clock.

Only an offer's time was checked. Now every message's is, with the timing in a beat, and one that is out of range closes its connection. A timing's slots and blocks have upper bounds too,
since the turnaround and the count of blocks could overflow.

The case sends a beat of the old layout, which is now refused for its version. `a_shards_message_that_is_out_of_range_closes_only_its_connection` sends the new one.
`no_request_of_a_controller_ends_the_channel` tries extreme places, cuts and holds, and found nothing. The port has no authentication, so a time that is wrong and in range is still believed.

**Seen to fail.** The channel checks a beat when it reads it and again when it follows it. The first test passes with the first check taken out, and with both out the channel panics as it did. The second test fails on a planted overflow.

**Cost.** Nothing.

# Shards with one rover each did not find a lost time

**Found by** a model that read the channel's code after [another fix](a-lost-clock-saved-its-guess.md).

**How it showed.** Three shards had lost their folders, and each had one rover whose computer knew the time. The clock stayed at its guess, so a restored fleet could play runs again.

**Cause.** It takes two stations to move a lost clock, and each shard counted only its own.

**Fix.** A lost shard's beat says how many of its stations reckon a time, which time most of them reach, and whether it awaits more. A shard with one such station counts the others' too. One station in the whole fleet still moves nothing.

**Test.** `shards_with_one_rover_each_find_a_lost_time_together`, which was written first and failed.

**Cost.** Two more fields in the beat of the channel's protocol 7. A lone rover whose computer is ahead waits for the other shards' stations, for up to `--patience`.

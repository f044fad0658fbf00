# A restart of the relays lost a theft

**Found by** an independent test of recorded client histories under faults.

**Seen.** The relays restarted between a run's delivery and its deadline. The theft never began, though every run committed, and a repeat via any rover did nothing.

**Cause.** The rover of `--via` took one delivery as proof that the fence had the change, and remembered that for good in three places: the courier, a file, and its buffer of blobs. Relays had it only in memory until the deadline.

**Fix.** All three are gone. Every run's invitation names the root's announcement, and a station hands its own in whenever that is another. The file now says only that the operator gave the change to this station, and a repeat writes it at a rover that had merely heard it.

**Cost.** None in air.

**Test.** `a_rover_hands_a_theft_in_again_once_every_relay_has_forgotten_it`.

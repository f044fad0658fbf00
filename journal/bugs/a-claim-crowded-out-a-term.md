# With no fence, a resend unseated the coordinator

**Found by** an independent test of the core, with run numbers from GPS time and a tally of 300 million. It also saw a tally of 4 billion left out of a fleet's first run.

**Cause.** A claim had to fit the room of the widest entry without one, which is 97 bits for the census. So it pushed out the memos, and then the values, though the shortest frame has 304 bits for an entry.

**Fix.** A claim has the room that the frame has.

**Test.** `in_gossip_the_census_s_widest_entry_keeps_its_term_beside_the_longest_claim`, whose control is the old room.

**Cost.** None.

**Left.** With six or more fields of 32 bits, the widest entry can set the frame's length. A claim then still pushes out the memos if nearly all of them are full.

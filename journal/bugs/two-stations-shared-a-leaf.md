# Two stations shared a leaf

**Found by** an independent test of changes of a running fleet.

**How it showed.** With more than 16,384 stations, a retired one opened the announcement that shut it out.

**Cause.** An epoch by hand puts each station at the leaf of its id. The key tree has 16,384 leaves, so a higher id had the keys of a lower one. Only leaves that were given over the air were checked against that limit.

**Fix.** No announcement is made if the last roster or the new one has more stations than the tree has leaves.

**Test:** `a_roster_that_outgrows_the_key_tree_is_not_announced`.

**Cost.** So large a fleet changes only by hand.

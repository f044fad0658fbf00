# A link that worked one way swallowed a stretch's entries

**Found by** an independent test of the air, by a model, as `one-way-link-swallows-entries`. A ring canyon had a side canyon across it, and five relays at one end of that were down.
The 8 rovers in the side canyon were excluded from every run, though the fence joined them by its other end.

**Cause.** Two relays may share a turn where the fence has links to spare, so a link can collide in one direction alone. Such a link was all that crossed the gap. The root's name came over it, so the
stretch's hops pointed at it, and entries went there and no further. The relay at the gap heard a nearer one steadily, and so never said that it was stranded.

**Fix.** `FenceMap::can_answer` tells from the turns whether a relay is heard by one that it hears. Over a link where it is not, the relay takes no name, does not count a nearer relay as a way on, and takes no entries
that are bound for another root. Motions, counts, results and the roll call still cross such a link. No plan changes, so posts hear what they did.

**Tried and failed.** The first attempt, "Take a root's name only over a link that leads back", still took entries. A sweep of the simulator found a break across which the far piece overheard a quorum's entries.
Having a root of its own now, it drafted a second motion. The rovers at the break endorsed that one, and the run was lost.

**Tests.** `entries_go_round_a_gap_that_is_heard_across_one_way` was seen to fail without the fix, and `a_break_that_is_heard_across_one_way_gives_one_motion` with the first attempt.

**Cost.** No air time. A link that is clear only because its rival is down carries no name in one direction, since a relay does not know of that during the naming. No run is owed over such a link.

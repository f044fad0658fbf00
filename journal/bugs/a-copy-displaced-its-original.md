# A live copy took its original out of the quorum, or their id out of every other run

**Found by** two independent tests of the core. With no fence and a bare quorum, every run aborted with `too-few-disks` once a copy of one rover started. On a fence, two live copies had their id excluded from 14 to 17 of 30 runs, and one copy's input stayed `waiting`.

**Cause.** Of two entries under one id, gossip kept the one with a claim, and relays the one with the greater bytes. So a copy that counts toward no quorum displaced the original, and only a motion would have made it count. And a station that had heard a copy drew a new salt before it looked whether its claim was granted. So the overtaken one was granted the row again and again, at the cost of a run each time, and never took it.

**Fix.** Both carriers keep the entry of more worth: one that counts toward a quorum, and then one that does not give way. A station goes over a gap that it was granted before it draws its new salt. If it is overtaken again within 16 runs, its claim gives way until those have passed, so it gets the row only if the other is not heard. With no input that waits, it gives way for 128 runs: at 16 the two took turns, and the case on real processes still lost 4 runs of 30.

**Tried and dropped.** Preferring the entry with values. An overtaken log has none, so it would never have got the row.

**Tests.** `a_copy_with_no_sound_disk_does_not_take_its_original_out_of_a_bare_quorum` and `two_live_copies_seldom_cost_their_id_a_run_and_each_learns_the_fate_of_its_inputs`, which both failed without the fix. `a_copy_s_entry_never_displaces_one_that_counts_toward_a_quorum` has the relays' side.

**Cost.** While both copies live, the overtaken one's inputs wait up to 16 runs for their fate, and its orders up to 128.

**Left.** Their id still misses a run each time that the row changes hands: two in 17 if both keep taking inputs. Only a granted claim may lead over a gap, since that is what fences the other writer.

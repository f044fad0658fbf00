# A forced vote undid runs in silence

**Found** by the model check, and never played on stations. If `fleet force` is given beside voters that are only cut off, both sides commit. When the break is mended the forced epoch wins, and the other side's runs are undone.
On processes no station said so, unless it was a rover whose own row had gone back.

**Fix.** A station of the losing side can prove it: its newest proposal is from the old voters, and from no earlier than the forced epoch's first run. It looks as it enters that epoch, since the next proposal ends the evidence, and raises an alarm that names the runs.

**What stays.** The two results. To the side that is forced, voters that are destroyed and voters beyond a break are both silent, and `force` exists for the first. The alarm lasts until the station is restarted.

**Test.** `a_vote_that_is_forced_beside_a_quorum_raises_an_alarm_as_the_sides_meet`, in which a far side that was really off raises none.

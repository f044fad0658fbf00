# A fence that went by hand stopped the fleet

**Found by** an independent test of voters' marks.

**Seen.** An epoch by hand took the fence away while one rover of eight was off. Every run aborted until all had been on at once.

**Cause.** The wait is right. No relay is visited for such an epoch, so none learns that its runs have ended. A rover that is absent may have been in the fence's last run, or may still be committing runs with it under the numbers of the new epoch.
We first meant to let the rovers go on if they held the run just before the epoch's first. The second case rules that out.

**Fix.** `provision` refuses such an epoch, and names both ways on. An epoch by hand that keeps the fence can be followed by `fleet apply --unfenced`, whose commit the relays make. If the relays are gone, `--without-old-quorum` is the operator's word for that. Neither waits for every rover.

**Cost.** It takes two changes to give new keys and take the fence away.

**Test.** `no_epoch_by_hand_takes_the_fence_away_and_then_waits_for_every_rover`.

# The number of an epoch that 0.1.3 had made was given again

**Found by** an independent test of the fixes to epochs, by a model.

**How it showed.** Release 0.1.3 made epoch 1, which began. After the upgrade its folder was erased, and the take-back was also called epoch 1. Eight of nine rovers refused it, and told the operator to follow the erased folder. Release 0.6.0 did the same.

**Cause.** Releases up to 0.1.3 noted nothing of the next epoch in a folder. `History::gap` took that to show that there was none.

**Fix.** An epoch may have been taken back after any folder of format 1 or 2, so the next one is made as after any other gap in the history.

**Test.** `an_epoch_that_0_1_3_may_have_made_gives_up_its_number_and_its_season`, on a real folder of 0.1.3, was seen to fail without the fix.

**Cost.** The first epoch after such a folder skips ten numbers and half of the key tree, even if none was taken back. It needs the larger quorum only if a rover has begun an erased epoch.

**A wrong guess.** A roster with no time of issue does not mark these releases, since epoch 0 has none in any release.

**What stays.** Release 0.2.0 noted no epoch that went by hand, and wrote the present format. If such an epoch has begun and is erased, its number is still given again, and `rekey` refuses that.
Erase the refused epoch and make it again, and it gets the next number.
Such a folder is the same as one with no later epoch, so the only cure is to skip numbers and half of the key tree for every fleet of 0.2.0 and 0.3.0.
`known_issue_an_epoch_that_0_2_0_made_by_hand_…` shows it, on a folder whose history is removed.

What this left open went with [one chain of epochs](../one-chain-of-epochs.md).

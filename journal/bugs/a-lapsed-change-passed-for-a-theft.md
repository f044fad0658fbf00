# A lapsed change passed for a theft

**Found** by an independent test of the operator's tools. A rover's retirement was signed and never took force. The rover was then stolen, and `fleet stolen` with no station said that the theft was signed, and named that old announcement. `rekey` took it, and the thief stayed a member.

**Cause.** With no station the command goes by the folder's last epoch, and took any epoch that shuts the id out for the theft. Only a theft never lapses. And `rekey` never asked whether an announcement had lapsed.

**Fix.** The command refuses if only a change that can lapse shuts the id out. `--after EPOCH` names the epoch in force, which is also the way on when the last epoch is any other change that lapsed. A running station refuses an announcement whose last run is past, unless its last commit names it.

Signing a theft after each epoch that might be in force would need no option. But the crew would carry several files, and rivals would have to be ranked.

**Test.** `a_theft_that_is_signed_apart_rests_on_no_change_that_has_lapsed`.

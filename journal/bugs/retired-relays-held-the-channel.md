# Retired relays kept the rovers off the channel

**Found by** an independent test of epochs, by a model.

**How it showed.** An epoch over the air gave up the fence of 12 rovers and 42 relays. Every rover changed over, and the channel refused them all for as long as the relays were switched on.

**Cause.** The channel played the fleet that most stations asked for, and a retired station stays attached in the old one.

**Fix.** It goes by the rovers first, if two or more ask for a fleet. An epoch over the air always keeps a quorum of them.

**Test.** `retired_relays_do_not_keep_the_rovers_off_the_channel`, which was seen to fail without the fix.

**Cost.** Two rovers of an old epoch that come before all others have the channel until more come, however many relays are up.

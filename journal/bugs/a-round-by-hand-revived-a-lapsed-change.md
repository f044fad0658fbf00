# A round by hand revived a lapsed change

**Found** by an independent test of the operator's tools. `fleet season` lapsed. A later epoch by hand, made after the folder's last epoch and with `--via`, began that season, and `season_sum` went from 500 to 0. The command had named no change.

**Cause.** `provision` took the named epoch as the parent whenever it followed the station's, and printed the difference from that.

**Fix.** With `--via`, it refuses a parent whose line has a change that is too late at that station, and names the epoch in force. With no station it cannot know, so it lists what the parent would bring back.

**Test.** `an_epoch_by_hand_brings_no_change_back_that_has_lapsed`.

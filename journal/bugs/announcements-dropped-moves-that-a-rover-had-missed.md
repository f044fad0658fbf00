# Announcements dropped moves that a rover had missed

**Found by.** An independent test of changes of the fleet, and one of the hiding.

**Seen.** A rover that went off while a change of the fence was late could never catch up. And one absent rover made an announcement longer, so that posts heard the change a run later.

**Cause.** Earlier moves were left out once every station had been seen in a run from `first_run` on. That is only a bound, and it let rovers bear on the length.

**Fix.** Every announcement carries every move since the last epoch by hand.

**Cost.** The beacon's announcement grows up to the whole fence. What a change spreads does not, since that is abridged.

**Test.** `field::an_image_from_before_a_move_catches_up_over_the_air`, in `tests/epochs`.

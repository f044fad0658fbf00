# A rover forgot the theft that it was given

**Found by** seasons 302001022 and 302002007.

**How it showed.** A theft was given to a rover behind another change, and the rover was off while that began. The theft then took three runs from its return, and not two. If the command had been stopped, it never began.

**Cause.** A rover dropped its follower at the change-over, and left it to the command to give that again. That came too late for the run whose beacon had brought the change.

**Fix.** It keeps the follower, and hands it in as any change that the operator has given it. It still forgets that at a restart after the change-over, and the command then gives it again.

**Test.** `a_rover_that_was_off_while_a_change_began_hands_in_…`.

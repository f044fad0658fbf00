# On apertures, a repeated move dropped the rovers' ground

**Found by** the developers, as what [the fix of a killed move](a-second-theft-passed-for-a-repeat.md) left. A finished `fleet move` was repeated before the rovers had moved, and every one fell silent.

**Cause.** The same words meant both a repeat and the move's second step. On a fence the new relays show whether the second step is safe. On apertures no station knows where the others are.

**Fix.** There the second step has words of its own, `--arrived`, and a plain repeat changes nothing. To ask the rover of `--via` for its place was weighed: it speaks for no other.

**Test.** `rovers_on_apertures_keep_their_ground_until_they_are_said_to_have_arrived`, which fails without the fix.

**Cost.** A script that only repeats the command keeps both grounds.

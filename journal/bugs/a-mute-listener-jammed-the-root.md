# A mute listener jammed the root

**Found by** seed 7001480 of `search --lasting --orders --runs 4 --cells`, which lost two runs in a row.

**Cause.** A listener that nobody understood had no way to the root, so it kept its own list of deputies, and spoke in the root's slots of the offers. The root and the next deputy then both launched, and the motion spread only if their drafts were equal.

**Fix.** A listener that two verdicts have missed, and none has heard, names no deputies.

**Test.** `runs_commit_beside_three_ailing_relays`, which failed without the fix.

**Cost.** None.

# A rover that had missed an epoch opened that epoch's earlier runs

**Found by** an independent test of the documented guards on access. A rover was out of reach while the fleet changed epoch at run 4, and was captured after run 14. Its own keys were at run 14. With the announcement, which is public, its folder gave the keys of runs 4 to 13.

**Cause.** An announcement holds the keys of its first run, and a station must be able to open it however late it hears it.

**Fix.** Each epoch by hand now gives every station a *ratchet*, a key that is hashed forward with the time and that no announcement carries. Every key of a run in an announced epoch follows from both that epoch's chains and the ratchet at the run's start. The chains keep out a rover that was shut out, and the ratchet keeps out the past.

The ratchet counts seconds, since a stray rover may have missed a change of the period, and its run numbers may then be ahead of the fleet's for good. It has four chains, one for each six bits of the second, so a run costs under 80 hashes and not 600.

A station also moves an epoch's chains on to its own time as it installs them, and keeps moving those of an epoch that it holds but has not begun. That was a second leak of the same kind: a station of `--via` that was cut off kept the first keys of the change that it could not pass on.

| Option | Verdict |
|---|---|
| Only move the chains on as they are installed | It stops `rekey`, but a thief's own program skips that step |
| Move the keys of the key tree on with each run | The announcement would have to be made anew for each run, and only the operator can do that |

**Cost.** About 80 bytes in the file of keys, which earlier releases cannot read. While an epoch by hand waits, its file is synced twice a run too. A station that has erased its keys on a wrong clock looks exactly like a stray one, so the announcement alone no longer mends it: `rekey --catch-up` also needs the epoch's file `ratchet`. A fleet of an earlier release gets a ratchet only with its next epoch by hand, since one that went over the air would be open to the same stray rover.

**What went wrong at first.** `rekey` made that fresh ratchet from the operator key, for any station that ran with no clock. An independent test of the fix showed that this gave a stray rover its old keys back, and brought the operator key to a station. It also showed that a misled station which first got the bare announcement stayed out. A station now counts as misled only if its file of keys was past the first run before the epoch was made, and `rekey` refuses it the bare announcement.

**Tests.** `a_rover_that_has_missed_an_epoch_opens_none_of_its_runs_from_before_its_capture` and the two after it, in `tests/epochs/erasure.rs`. The first forges keys as a thief would, and opens the posts' frames of the last run alone.

# An erased draft shaped later epochs

**Found by** an independent test of changes of a running fleet, and one of the guards on access.

`history` keeps every epoch that was ever made, since any may begin somewhere. The next epoch took all of them to have begun.

| How it showed | Fix |
|---|---|
| A draft `--without-old-quorum` passed its floor on, so 8 of 24 rovers undid five committed runs | The floor goes back to the one before, if `--via` shows that the draft has not begun. With no `--via`, `provision` refuses |
| A draft's period dated later first runs. A season ended 15 hours early, and a theft came 27 runs late | Time is counted along the epochs that the fleet has or is to get. `fleet` passes times and no run numbers, and the roster asserts that it starts when it was asked to |
| A season that was told as run 31 was not cancelled by `--first-run 31` | An epoch's own first run, and any number that it skips, means its start |
| A draft that doubled the rovers blocked every change | One that the fleet lacks is ruled out, and the history notes that |
| A retirement that was twice taken back cost the rover its vote, since its two gaps were merged | A gap says in which of its last 32 epochs the rover was in. Those bits lie above the old range's, so stored gaps keep their bytes |
| A name from an epoch that was taken back sent an order to the next rover with that id | The roster lists the ids that may have had another name, and a station drops a name from before that |

`fleet/prospects.rs` decides all of these from one judgement of each epoch.

**What we did not do.** Dropping a draft from the chain would let a rover vote for a roster that lacked it. Ruling out an epoch that is late but not erased would stall a fleet whose slow round by hand shortens the period, so such an epoch only stops counting as the calendar.
Forgetting a gap before the floor mended the vote only for an operator who gives `--via`.
We also ruled out any erased announcement that the station lacked. An independent test handed one to another station a moment before, and the fleet stalled for 14 runs. It is now ruled out only once it is too late to hand over.
We first refused every epoch after an erased period with no `--via`. That broke plain take-backs, which harm nothing if they come early or late, so only a season or a shut-out is refused.

Three small faults of the same commands went with these. `fleet replace` refused an id whose row said `retired`, and now gives the row its role back. `fleet add` numbered a file's rows from 0 in its warning, and ignored free ids.
A run that outgrew its period halved the number of runs unsaid, and is now listed.

**Tests:** `tests/epochs/drafts.rs`, and `mishaps.rs`, which mixes drafts, take-backs, kills, overlaps and lost folders at random. That found one more: a distant epoch that had been cancelled counted as begun once a later one had, and barred every first run before its own.

**Cost.** Two kinds of take-back need `--via`. If an erased announcement was given to a station that is cut off, and spreads later, the fleet may wait for its run numbers. No result depends on that.

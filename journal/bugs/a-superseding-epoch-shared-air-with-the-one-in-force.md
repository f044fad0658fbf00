# An epoch that superseded a waiting one shared the air with the epoch in force

**Found by** reading the code for [the same mistake in a take-back](a-take-back-shared-air-with-the-begun-epoch.md), by a model.

**How it showed.** A fence had a period that held two runs. One epoch changed the timing, and another superseded it with a third timing before it began. `provision` gave the new epoch the air of the one in force, with no warning.
A station that missed it would have shown posts the rovers near it.

**Cause.** `keep_clear` insisted only on the epoch of `--after` and those taken back. Earlier ones gave way as if the fleet had left them.

**Fix.** Without `--has-committed`, the new runs must also keep clear of every earlier epoch that may be in force, in its silences if need be. Otherwise `provision` refuses.

**Tests.** Both were seen to fail without the fix:

- `an_epoch_that_supersedes_a_waiting_one_keeps_clear_of_the_one_in_force`
- `an_epoch_that_finds_no_room_beside_one_that_may_be_in_force_is_refused`

**Cost.** Where the period has no room, such an epoch needs `--has-committed` or `--share-air`.

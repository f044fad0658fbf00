# After an upgrade, a fleet waited for ever for rovers that it had retired

Found by an independent test of epochs, by a model, before the history was released.

**How it showed.** In retiring-does-not-end-upgrade-stall the operator of a fleet of 0.3.0 has only its latest folder, and six of ten rovers. They commit until the next epoch,
and then abort. He retires the other four, and they still abort, with 6 heard and 4 needed. `provision` had said only "a quorum is 4".

**Cause.** [A roster that 0.3.0 may have forgotten](../the-quorum-of-an-epoch-taken-back.md) asks for 7 of 10. That was cut to the rovers that were left, but only in the epoch
that made the guess. Later ones inherited the 7, with 6 voters.

**Fix.** The roster marks a guess, and every epoch that inherits it cuts it again. That gives what retiring them in the first epoch gave. `provision` names the number.

`provision` also says when a roster that it takes back [could keep the new one from committing](a-replacement-that-could-not-commit.md).

**Tests.** `retiring_rovers_that_are_gone_ends_the_wait_for_a_roster_that_0_3_0_may_have_forgotten` in `tests/epochs/taken_back.rs`, and
`provision_says_when_an_epoch_that_was_taken_back_could_keep_the_next_from_committing` in `tests/epochs/history.rs`.

**Cost.** An announcement is a byte longer for each roster that was taken back.

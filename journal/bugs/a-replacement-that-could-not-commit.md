# `rekey` stopped a sound fleet with an epoch that could never commit

Found by an independent test of epochs, by a model: take-back-of-many-rovers-stalls.

**How it showed.** An epoch doubled 8 rovers to 16, committed, and was taken back. Its replacement needs 9 of the 16 and has 8, so no run committed again. The aborts said that 5 rovers were needed.

**Cause.** `provision` does not know whether the epoch has committed, and `rekey`, which can know, did not look.

**No replacement can commit safely.** Its rovers must share a sound disk with every quorum of the 16, or a committed run may be undone. With one disk to spare that takes 9. With three times the rovers,
the added ones are a quorum by themselves. They cannot vote in the replacement, since an epoch that is taken back gives no hardware a part in a later one.

**Fix.** `rekey` refuses such a replacement at a rover, running or stopped, that has committed a run of the epoch, so the fleet goes on as it was. A running relay in that epoch cannot tell, and sends the operator to a rover.
The message names the way on, which is `--without-old-quorum`, and [the added rovers' tallies](a-take-back-dropped-inputs.md) now outlive that.
An epoch that has begun and never committed is taken back as before. Stations do not refuse it over the air: one that went on alone would keep shut-out hardware in the fleet.

`rovers_needed` in an abort is now the fewest rovers with which the run could have committed, by every roster that counts.

**Tests.** `a_fleet_is_not_given_an_epoch_that_cannot_follow_the_one_with_many_new_rovers_that_it_takes_back` and `an_abort_tells_how_many_rovers_an_earlier_roster_needs`, each seen to fail first.
The control is `an_epoch_with_many_new_rovers_that_has_begun_and_cannot_commit_is_taken_back`.

**The ways round the check.** In 0.5.0 `--catch-up` skipped it, and a rover that had missed the runs passed it. Now `--catch-up` is refused too, and so is a rover that has only learned of a commit.
An announcement stops the whole fleet, so `rekey` takes it only at a station that can tell: one that has just played with the fleet in another epoch, or a rover that has just heard a quorum of the replacement abort
for want of the added rovers. A station that takes it with `--catch-up` keeps it to itself. The tests are in `tests/epochs/outnumbered.rs`, and the first was seen to fail on 0.5.0. It costs the operator a second try at another station.

**What is left.** The added rovers may be switched on, and commit, while the replacement spreads or waits. No check at one station can foresee that, no replacement can then commit safely, and to stay in the larger epoch
would keep hardware that was shut out. `known_issue_an_epoch_with_many_new_rovers_first_commits_while_its_replacement_waits` shows it.

What this left open went with [one chain of epochs](../one-chain-of-epochs.md).

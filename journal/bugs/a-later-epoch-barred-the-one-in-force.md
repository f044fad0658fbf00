# A station that held a later epoch could not join the one that the fleet was in

Found by an independent test of epochs, by a model.

| Case | How it showed |
|---|---|
| later-epoch-bars-the-missed-one | A rover was off across one epoch, and was given the next. It then neither heard the missed one nor took it from `rekey`, which called it damaged |
| hand-epoch-splits-the-fleet | A round by hand went on past a waiting epoch's first run. Half of the stations had erased that epoch and half began it, and nothing committed until the later one |

**Cause.** A station listened only for announcements later than its latest epoch, and checked them only with that epoch's operator key. `provision` named the new epoch's first run as the limit of a round, though the waiting one's is sooner.

**Fix.** A station that lacks the epoch which its latest says has committed listens for that one too. Without `--has-committed`, `rekey --catch-up` gives it the epoch, if the station's clock is past its first run
and it has not just played with the fleet. It then goes through both. A replaced operator key counts only for an epoch that the station lacks, and that the later one was made after.
`provision` names the true limit of a round, and `rekey` warns of it.

**Options that lost.** A station could join any superseded epoch that it hears has begun. But one station that missed the news would then draw the others into an epoch that was put off, such as a new season.
`rekey` could refuse to supersede by hand. But it cannot know how long a round will take, and that is the only way to put off an epoch that went by hand.

**Tests.** `tests/epochs/missed.rs`. The first three were seen to fail on 0.5.0, and the next two are their controls.

**Cost and limit.** It costs nothing. A round that is too slow still splits the fleet, until the stations that it reached first have caught up or the later epoch begins.
No station can do better: it cannot tell a round that was finished in time from one that was not. `known_issue_a_round_by_hand_that_outlasts_a_waiting_epoch_costs_no_run` shows it.

## What stays open

Without `--has-committed` a station still does not hear the missed epoch, for the reason under the options that lost. `known_issue_a_rover_that_holds_a_later_epoch_hears_the_one_that_has_begun` shows it.
[An attempt to mend both](../a-station-that-follows-the-fleet.md) lost. `rekey` [gives such a station no announcement to pass on](an-announcement-entered-at-a-stranded-rover.md).

What this left open went with [one chain of epochs](../one-chain-of-epochs.md).

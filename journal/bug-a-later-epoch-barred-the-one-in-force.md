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

**Cost.** Nothing.

## What stays open

Without `--has-committed` a station did not hear the missed epoch, and a round that was too slow split the fleet. [A later fix](bug-a-superseded-epoch-was-never-heard.md) mends most of both.
`rekey` [gives such a station no announcement to pass on](bug-an-announcement-entered-at-a-stranded-rover.md).

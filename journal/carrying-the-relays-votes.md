# Carrying the relays' votes

[The rules](relays-that-vote.md) say who votes. This is how their entries and votes travel, and how a commit was made to follow from the fixed stations alone.

## The problem

Rovers voted in a poll, so each run opened its cells twice, and nothing committed with most rovers off. A relay had no word of its own in a run: a listener reported it.
And since a change of the fleet now shows posts a commit, nothing that a rover does may decide whether a marginal run commits.

## Entries and votes

Each has a block of its own: one slot for every station, and then inward waves of bitmaps. Stations with equal entries share a bitmap, so a usual run has two or three, and no entry is rounded.
One frame needs no detour, so the count lost its second play and its watch. With `--mid-run --flood 1500 --at count`, and at `voter-entries`, all 16 runs still commit at every rover.

| Not built | Why not |
|---|---|
| Entries as rows of the gather | Rovers' rows would take their turns |
| A bitmap in every frame of the gather | 35 bytes of 185 in 554 slots is 26 ms, as much as the block, with no room for an entry that differs |
| Two bits a station, against the root's snapshot | An older entry would have to pass for the root's. A proposal that only its proposer had saved would then stall the fence until that had handed it on |

## Where a commit depended on rovers

| Path | Mend | Cost |
|---|---|---|
| A longer proposal crossed less often | Each is padded to 9/8 of its usual room, and cut to that. The launch had room for 3/2 | A flood that the waves only just passed now needs its detour |
| A dead proposer's draft was sent by acceptors with an equal one. With no rovers all are equal | No two drafts are equal. The proposer launches once before the locks. If it dies sooner, second offers replace it, and if later, its neighbours have the pieces | 11 ms |
| Acceptors that lacked the snapshot got it from rovers | Relays send theirs, padded, in turns that the timetable gives them | Orders may wait a run |
| A rover's snapshot could stand in for a fetch that had failed | It is taken only if no fixed station has one as new | None |
| An announcement shared its turns with rows and results | It has a lane of its own. Once delivered, it is repeated in half of the turns, whether or not results want the others | Half the repeats |
| Holders were marked on rows that listeners made | The mark is part of the station's own entry | None |

The proposer is still chosen by what it has heard, and by whether it played the last run. Choosing the acceptor with the newest snapshot would spare most fetches. But after a recovery, who transmits would then show that a rover was on.

`sim/twins.rs` plays 20 runs with up to 80% of frames lost, and with relays that die, slow down and lose their disks. With no rovers, one, nine or all, the relays have the same plans, and the same votes after every block.
It fails if rovers' blobs go first, and if proposals are not padded. Both are planted bugs.

## Air

For 800 rovers and 285 relays in eleven colours, on the reference radio, by the `phases` example. Each row is the change in the blocks that it names.

| Step | ms |
|---|---|
| Before | 1,299 |
| No poll, and one count of a bitmap | −97 |
| No heartbeat or second raises | −17 |
| No second call requests or invitations | −10 |
| No watch between two counts | −22 |
| No standing room for the snapshot in the blobs and the gather, with their shorter frames | −37 |
| The voters' entries | +25 |
| Padding, second offers and a second launch | +21 |
| After | 1,162 |

The thin fence of sixteen colours went from 1,552 to 1,365 ms. The snapshot's room was expected to save 90 ms. But a cell's blobs must still bring an announcement, and the gather a whole snapshot from relays.
A radio whose period has no second play gains almost nothing, since its one gather must hold a fetch and the rows. A rover transmits for 2.0 ms, where it did for 3.7.

## Wrong guesses

- **Second reservations only saved votes.** Without them (896af94f) a flood on a 4 km fence cost one rover of 24 its entry, which had reached only one listener. They stay.
- **The snapshot can simply go before the rows.** It took the listeners' first turns, which may be all that their rows have. Each time that a stale relay came back, one to three of nine rovers were left out. It now has only the waves of the first play, and on a fence with one play not their end.
- **Any senior acceptor is the proposer.** One far down the list lost to blank relays at the centre, but had kept the holders from sending. Only one that pools its rows counts now.
- **A relay need keep only the newest snapshot that it hears.** One that a single relay held displaced one that eight did, and neither arrived.
- **A small fleet's padding is free.** Its spread had eight slots for each of 12 pieces, so the search took 19 short ones, and they did not pass two guards. That time is now given to the first 1,500 bytes.
- **A rover's snapshot is still its most urgent blob.** Where the relays had no quorum it took every cell for ever, so a forced change that was handed to a rover never reached them. An announcement goes first now.
- **Rows were lost in a detour for want of time.** A longer second play brought not one more. The detour took a listener's first turns to reach 675 m, where they reach half way to the next of its colour. Padding only made that flood take its detour.

## What is left

**A very large fleet's run is longer.** 10,000 rovers on 150 km, in eleven colours, take 3.87 s, where 0.14.0 plans 3.58 s on a like ground. Their gather has one play, of 1.6 s, which holds a whole fetch and then the rows, and two launches take 0.3 s.
Letting a fetch go in place of the rows there would save about 0.7 s, by arithmetic, and cost that run most of its members. Neither that nor a second launch only for a new proposer was built.

A guard that no speaker of a detour reaches misses that run's proposal, and so casts no vote. That was 3 to 6 of 42 beside a flood of 14 listeners.
An entry that differs from all others takes a frame of its own. The block has time for four such bitmaps, and on a long fence for a cycle of the waves more.

# A change never waits for a rover

## The problem

Posts hear a change begin, and it begins with a commit. If most relays lose their stores, only a rover can bring the snapshot back. The commands already [refused to sign](bugs/a-change-that-waited-for-a-recovery-showed-rovers.md) in that state, but a loss after the signing still left the change waiting. It then began in the fleet whose rovers were on, and not in its twin.

[Seeded twins](seeded-twins.md) showed it in 4 of their first 60 histories. One of those had the reverse: a fleet in which no rover had ever been on needed no snapshot, so its change began and its twin's did not.

## The options

| Option | Verdict |
|---|---|
| Let a change be named only in the one run that it was signed for | A recovery can come between the signing and that run, so its start still tells |
| Commit a change with no snapshot | Relays would need a second kind of agreement, beside the one that orders changes and runs |
| Stamp the proposal that ends a recovery, and void every earlier command | Not public. If a sound quorum is only switched off, one twin recovers through a rover meanwhile and voids the change, and the other names it once they are back |
| Void only the changes that posts can hear | Any change is heard once a relay has missed it |
| **A voter that has recovered since the signing abstains** | Chosen |

Whether a voter's disk is sound follows from its own faults. A quorum that has been sound since the signing needs no rover, and no other names the change, so it begins in both twins or in neither.

A voter records the run in which it became sound again, and the command that it then held. An announcement does not say when it was signed, so that is taken to be its first run less the time to spread. The recorded command covers one that was put off.

New hardware has no mark either. Our first rule counted its first save as a recovery, and by reading, the survey that follows a move would then have lapsed. So only a station among that proposal's voters records one.

## A second way in

The next 90 histories had a loss just after the proposal that names the change had spread. No relay had voted, but the rovers held that proposal, and a name was dropped only on the word of sound disks. A mark shows a vote as well as a store does, so voters that are behind now count toward dropping it.

## A third

Seed 305 lost every store, and later put an old backup back. Where no rover had come, nothing had committed since that backup, so it made the disks sound with no recovery on record, and the change began. Its twin had recovered, and the backup put it behind again.

So a voter also records each run that it is about to begin with a disk that is behind. Our first try recorded the run that had ended, which was one too early for that seed. The record goes with its link estimates, of which a copy outlives the store.

## Cost

A change that is under way when the stores are lost lapses, 18 runs after it was due, and must be given again. A theft does not. The store has one more small record, written once for each recovery.

## What stays

| Case | Why |
|---|---|
| The stores are lost between the vote for a change and word of its commit | The survivors see the same whether or not one relay heard the commit, changed over and erased its old keys. So they must begin it, and cannot before a rover has come |
| The change is signed during the run that recovers the stores | To the operator the last run has committed. An announcement that named that run would close it, but this release can add no field to one |
| A change is put off to a later run, and the recovery ends before the change has reached the voters | They have no other sign of when it was signed. The same field would close it |
| A relay's theft | It must not lapse. Its thief sees whether each run commits anyway |
| The operator gives a change after a recovery | A fleet that no rover has recovered cannot change at all. Posts learn only that some rover was on at some time before |

**Tests.** `twins::recoveries` in `crates/search`. Its three `known_issue_` tests are the first three rows. [One seeded history](seeded-twins.md#the-first-long-play) shows a case that has no row.

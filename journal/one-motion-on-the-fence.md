# One motion on the fence

[The book](the-book.md) needs each run to have one motion before anyone saves it. Gossip pays for that with a second vote. On the
fence a vote of the rovers costs a roll call, the polls, and two crossings: 50 ms of 470.

## Options

| Design | Air | Why it lost or won |
|---|---|---|
| A vote of the rovers before the save | 50 ms | Safe anywhere, but a tenth of the run |
| The entries name a root, and only it proposes | 14 ms | The root's death between naming and the end of the spreading loses the run. The model made 97.1% of commits with 5% failing in mid-run |
| A fixed committee at the centre endorses | None | A rockfall there stops the census for good, even if every rover is on one side |
| **The entries name a root and its deputies, and a majority of those endorses** | 14 ms | Built |

The first three were reasoned through and not built.

The winner has two steps, and each is a quorum argument. A rover enters under one name, so one name at most has a quorum. A member
endorses one motion, so one motion at most has a majority. Relays need not agree on the name for this to be safe. Endorsements ride
in five bits of the frames that spread the motion, so they cost no crossing. Relays have no disk, so one that starts in mid-run
takes no part in that run's committee.

## What came free

- **Binding by the seal.** The name goes into the seal as associated data, and later the digest does. A frame of another committee
  does not open, and no frame spends a bit on saying so.
- **Deputies as second sources.** They stand next to the root, and mostly draft the very same bytes. So they carry on when the root
  dies in mid-motion, when nobody could safely propose another. With the root killed at a random moment of every run, 1,000 runs lost one.
- **A root that has lost the book** simply has no draft, and its first deputy proposes two periods later. We had planned to prefer a root
  with the newest book. That can lock up: ten restarted relays at the centre leave two roots, no quorum, and so no new book for those ten.
- **A reason for each abort.** A member with no motion spreads a report in the same frames.

## What we got wrong

A relay began each run by claiming to be the root. One at the centre with a dead receiver never learned better, was heard by all, and
stopped every run. The fault search found it. A relay now claims nothing until a neighbour has greeted it.

## Left open

Deputies get the far side's entries mostly through the root, at a frame a period. With 4,000 rovers we saw one run in 12 end with no
motion at any rover. Our guess is a root that died in mid-motion, with deputies whose tables were smaller. We did not confirm it.

# An epoch over the air

A captured rover holds the fleet's keys, and shutting it out meant visiting the other 799. The aim is
that the operator visits one station. The key tree has [changed since](a-theft-in-three-runs.md).

## The design

**Who may make an epoch.** An epoch that is carried by hand comes with a new operator key. From it
follow an Ed25519 signing key, a key tree and a lasting key. A station gets the public half of the
first, its own path in the tree, and the lasting key. It reads nothing of an announcement before
`verify_strict` has passed, and takes only an epoch that is [later than its own](superseding-an-epoch.md).

**Who can read it.** This is the complete subtree method of Naor, Naor and Lotspiech, with 16,384 leaves.
A station holds the 15 keys from its leaf to the root. The new chain keys and the ground secret are sealed with AES-GCM-SIV
under a fresh key, and that key is encrypted with one AES block for each largest subtree that has no
revoked leaf. Revoked stations learn nothing by pooling their keys, since none of those is used.

- A leaf belongs to a piece of hardware and not to an id. A replaced or reinstated rover gets a new one.
- A node's key once fed both AES and the hash that moves it forward. AES now gets a key derived from it.
- Tree keys are hashed forward at each epoch. Otherwise a rover captured in run 700 would open the
  announcement on its own disk, and with it every run since 500.
- An announcement is whole in itself, so a rover can skip epochs. Its roster and class are signed and
  not encrypted.

**How it travels.** It is cut into RaptorQ pieces, each sealed like a frame. A station passes pieces
on as they come, and fresh ones once it has checked the signature.

| When | In which frames | Sealed under |
|---|---|---|
| Before the first run | Half of those that the run can spare. On cells, idle turns and one rover's parcels in each cell | A key of that run, from the schedule's chain |
| From the first run on | All in one slot in four of a run's last eighth. On cells, each relay's last turn | The lasting key, which outlives epochs |

The second row is for a station that was away. It follows the old schedule, and so hears what a post
would hear in the slots where it listens. It cannot ask for anything, since nobody has its keys.

**What stays as it was.** The courier is asked only for the bytes of a frame that the plan already has. The
plan changes at the signed first run. A station that hears late changes at the next deadline. One that
finds itself retired falls silent from the first run.

## What a rival gains

| It holds | It learns or can do |
|---|---|
| Posts alone | Nothing from pieces. It can hear that a station on old keys is out of step, until that catches up |
| A station that is then retired | Every later announcement's roster and class, by the lasting key. No key, and not the new ground secret |
| The same, and it transmits | It can spoil the pieces that its own neighbours gather, for as long as it goes on, as jamming would. Everywhere else it can slow the announcement to a hop at a time |
| A station that the operator does not know is captured | Every announced epoch, until it is retired |
| The operator key | Every epoch announced under it, past ones too if it recorded their announcements, and it can sign more. An epoch by hand ends that |

## How fast it is

The manual has the table. At first each station decoded the announcement and checked it before it passed
anything on, since one forged piece would otherwise spoil the whole mesh's. That makes the time the product of
the hops and the length. It was bearable on gossip, at 8 runs for 800 rovers and 45 when 40 were retired.
On cells a relay has few idle turns, and a new fence is 10 kB, so it would have taken weeks.

Both can be had. A frame says whether its sender has checked the signature. A station gathers the checked
pieces apart, and beside them one heap of all pieces, which it passes on least-sent first. Whichever fills
first is tried. A forger spoils only the heap, and then the old pace is what is left. Pieces had to
carry their own numbers for that, which costs 2 bytes in 16.

| Runs until every station has it, one trial each | Checked at each hop | Passed on as it comes |
|---|---|---|
| 200 rovers and 132 relays, 407 bytes | 23 (5295ed2) | 5 (35953a0) |
| 30 rovers and 27 relays, 350 bytes | 8 and 6 | 4 |
| A ladder of 100, 367 bytes | 7 (4ddbd62) | 1 |

The ladder's first figure is from before the run's second vote, so its runs were a little shorter.

Three guesses about cells were wrong:

- **That a parcel has room.** Frames are sized for the table, and a small fleet's hold 16 bytes of pieces.
  Base camp took 18 runs to hand over 350 bytes. Parcels and the last turn now have 208 bytes at least.
- **That a relay which has the motion is idle.** Rovers cannot say that they lag, and a relay that sends
  pieces looks like one that is down. With all such turns taken, a fleet committed nothing from the run in which
  every relay had the announcement. With half of them, 120 rovers made every commit in 21 runs with 15% of
  frames lost. With none of them, the announcement was as fast, but the roll did not reach base camp whole in 199 runs.
- **That an announcement can wait for idle parcels.** Base camp is the rover with orders to send, and an order to
  the lost rover is never delivered. That was found by reading the code. The announcement then got every other run.
- **That every other run is enough.** It still bid against other rovers' orders, while the time to spread counted on every run.
  In one play of the fault test a retired rover was counted for three runs more. In a camp of 20 where five others sent an order in every run,
  the hand-over took 5, 6 and 9 runs, against 2 with no orders. An announcement that no relay in range has now goes before all orders, and takes 2.

The node was to carry announcements itself, as one more kind of blob. It cannot check a signature, so a
captured rover could have blocked its own retirement with a higher number.

One trial had the first run too early, with 253 of 789 rovers still on old keys. The others
went on committing, and the edge moved 5 to 10 rovers a run through the public slots alone. So those
slots serve a returning rover well and a late announcement badly.

A rover that was heard and never heard back failed the first test on apertures. That was no fault of the
relay: it stood near the end of the ground, where the schedule then had a gap.

## What a review of the first design found

The design and the code were read by a model that had not written them. It found the scheme, the
separation of keys and the order of checking sound, and three faults.

| Finding | Outcome |
|---|---|
| The check against two quorums took retired rovers to be stopped. With 100 of 800 retired behind a cut, 332 that had not heard and those 100 make the old quorum of 421, while 368 make the new one | Every quorum of an announced epoch must now meet every quorum of each earlier one, counted over hardware. That allows 79 retirements in 800. [Both rosters now count](superseding-an-epoch.md#both-rosters-count), which has no such limit |
| A captured rover kept the ground secret, so the leak would add up for good | An epoch that shuts hardware out draws a new secret. The price is that many such epochs average the mask away, which was not measured |
| The manual did not say that a late rover's frames stay readable, or what two announcements of one number do | It does now |

## Options that lost

| Option | Why |
|---|---|
| A key for each station, and the new keys encrypted 799 times | 16 bytes a rover: 13 kB where one retirement now takes about 0.5 kB |
| Subset difference | At most 2r - 1 subsets where this needs about r log(N/r), but about 100 keys in each station, and much more code. At 40 retired it would save about half (computed) |
| Keep the schedule's chain and change only the frames' | Nobody would ever be out of step, but the captured rover would keep the key that takes the masks away |
| The carriage that passes on missed results | It asks and answers inside the run's seal. A rover on old keys cannot open that or be answered |
| Spare frames under the lasting key, before and after | The first draft. Which frames are spare depends on when a station has decided, so a rover retired long ago would watch each decision cross the mesh |
| Only the filler after the guard slot | Free, but it is one block of a run, and a rover on old keys hears a handful of frames in it |
| Numbered pieces in turn, with no code | With no way to ask, k pieces take about k ln k frames: 29 for 10, and 519 for 100 (computed). RaptorQ takes k + 1 |

# The carrier of the thin fence

The carrier of 0.7.0 takes 2.4 s of air, and rests on a gate, spares and turns that the thin fence does not have. This is its successor. The census's whole path is built, as `schedule/thin` and `carrier/thin` in the core, and is played slot by slot in `crates/sim/tests/thin_run`.
[What was left](#what-is-left-to-build) is at the end. [A later entry](parcels-and-missed-results.md) has how that was built.

## The run

`Layout` follows from the fence, and gives a `Shape` of eight numbers. `Timetable` follows from that and a `Load`, so from the class alone. The figures are for 800 rovers on 30 km of winding floor, with the default design: 211 stations in 10 colours.

| Block | What happens | Slots | ms |
|---|---|---|---|
| Silence | Rovers save their entries | | |
| Roll call | Each station sends each listener that has it on its roll an answer, a louder one, and a probe | 3 × 310 | 83 |
| Verdicts | Each listener says what it heard, and which five deputies it would name | 21 | 3 |
| Naming | The list of the listener nearest the centre floods out. Each relay learns its distance from that **root** | 63 | 7 |
| Orders, acknowledgements | Only where a design has callers | | |
| Invitations | Three times, with the listener's salt and the list's **name** | 15 | 2 |
| Contest, echoes | 23 times: 16 rounds in each colour, and an echo that gives seats and invites anew | 3,680 + 115 | 371 |
| Reports | After every fifth contest, each listener tells its neighbours its rows | 40 | 13 |
| Gather | Waves carry the rows to the root | 233 | 76 |
| Pool | The deputies ask each other for the rows that they lack | 20 | 7 |
| Offers, locks | The deputy that has heard best is the **author**, and three of five lock its draft | 30 | 3 |
| Launch, spread | The author sends each piece once. Waves then carry random sums, which rovers overhear | 24 + 188 | 75 |
| Silence | Rovers save the motion | | |
| Muster, invitations | Each station says that its promises still hold, and the cells open anew | 64 + 15 | 7 |
| Poll | The seats are polled, up to three times round | 880 | 75 |
| Count, decision | As the gather, with rows of no bytes; and a flood | 118 + 63 | 24 |
| Silence | Rovers save the outcome | | |
| **Air** | | | **745** |

The colours take turns slot by slot, so a camp shares itself among its cells all along, and one roll call serves them all. No block is borrowed.

A fixed station's plan is made by `Duty`, which is told only what other fixed stations said of themselves. So the author is chosen by how many frames it heard, and not by how many entries: it has slots of its own. A rover's plan is made by `Guest`. A rover speaks for two contests after an invitation or an echo, so a design's `travel_m` must allow for those and for the whole poll: 75 ms here, and 5 s on LoRa. Nothing checks that yet.

## Figures

    cargo run --release -p quiet-mesh-sim --example thin_runs -- seed=1000 runs=60 stages=true

The share of live rovers that commit as members, with 5% of all stations down and 10% of frames lost. Each is of 24 runs, or of 60 at 10 colours, and none aborted. Luck is about 0.3 points for even rovers, and twice that for camps.

| Colours | Stations | Air, ms | Spread evenly | In camps of 40 | Camps packed at one end |
|---|---|---|---|---|---|
| 6 | 280 | 577 | 98.6% | 97.5% | 98.7% |
| 8 | 242 | 657 | 98.8% | 99.3% | 96.6% |
| 10 | 211 | 745 | 98.8% | 98.7% | 96.9% |
| 12 | 198 | 835 | 98.9% | 98.8% | 96.3% |

So it is under 1 s, and short of 99%. Nearly every rover that is invited is counted, so the first two columns are the fence's: it is laid to serve 99% before any frame is lost. Packed camps lose two points more where one cell has two camps.

These have no parcels and no notice, which should add about 40 ms. The channel has an exact survey, no drift, and posts that hear as rovers do. Other cases, at 10 colours and with rovers spread evenly:

| Case | Runs | Invited | Counted | Aborts |
|---|---|---|---|---|
| None down, and 5% die in mid-run | 100 | 99.9% | 99.8% | 0 |
| The station at the centre dies in every run | 60 | 98.7% | 98.7% | 0 |
| A fork, a loop and a hairpin, in 777, 742 and 801 ms | 12 each | 98.3, 98.9, 98.9% | 98.3, 98.9, 97.8% | 0 |
| `Design::reference(2)`, with two callers: 286 stations, 846 ms | 24 | 97.9% | 97.9% | 0 |
| LoRa at SF5: 56 s | 4 | 98.9% | 98.9% | 0 |
| A rockfall of 500 m | 24 | 95.6% | 95.6% | 0 |
| Shadowing of 15%, drawn alone for each path, after 60 runs of measuring | 24 | 97.2% | 97.2% | 0 |
| **The same at 50%** | 24 | 96.8% | **53%** | 3 |
| **A flood of 1.5 km** | 24 | 90.2% | **70%** | 4 |

For 10,000 rovers on 150 km the timetable has 2.3 s, with 1,020 stations. One such run did not end in four minutes of our player, so that is not played.

### What does not work yet

- **A flood.** Guards still join the fence in 98 of 100, mostly by a single one. But each station works out its stand-ins from the verdicts that it has heard, so two often take one turn, and the aborts that we looked at had the flood at the centre. Giving more turns to the gap's edges, and to the guard that reaches both, counted 68% and 66%; it is the commit "Try to bridge a flood by giving turns to its edges and its guards".
  All must go by one list. We would gather the verdicts' list of who is down to the root, in frames that no rover affects, flood it with the next naming, and lay the waves on the live stations from the true root.
- **Shadowing of 50%.** Listeners open, and then hear few rovers. Answers that collide read as steps that do not reach, so covers probably rise until they jam. On an earlier fence, margins of 1.25, 2.5 and 4 in the packing had 29%, 78% and 83% heard, and the last cost 300 ms. The margin should follow from the ground. We did not find what loses the rest.
- **A rover has one seat.** If most of a small fleet stands in three cells and two of their listeners die, the run lacks votes and aborts. A second seat, sought only in a cell whose last echo had nobody new, is not tried.
- **With no callers, the law holds only while the listener lives.** A post that is deaf enough to find a hole hears rovers alone for two contests after it dies.

## Waves in place of a chain

The design had a chain of named links, with understudies and repairs. Each link must then find its next on forks, loops and hairpins, and under shadowing only a measurement can say whom it jams. We built no chain.

Instead the speakers of each slot stand in waves, 2.2 reaches apart, which move 0.8 reaches outward a slot. A greedy choice by distance from the centre lays them on any ground, and keeps two speakers 1.8 reaches apart. Each wave falls on other stations, so a death in mid-run costs one frame in twenty.
What to send is a relay's own choice: inward the rows that it brings furthest, and outward a sum that has not passed it yet. The design's chain took 122 ms for the gather and the spread, with a reach of 1,000 m. Ours take 158 with the pool and the launch, for rows of any length, and need no repair.

Each of these was a surprise:

| First attempt | Showed | Now |
|---|---|---|
| The author spreads in its own turns | It has one slot in 24, so no rover got the motion | The launch |
| Plain random sums | 51% had the motion, in a spread of 152 slots | A sum that has not passed: 74% |
| Guards have as many turns as listeners | Two guards on opposite rims are out of each other's reach: 74% | A handicap. At 0.2 reaches 92%, and at 0.5 99%, but a flood then parts the fence. It is 0.15 |
| Roots propose themselves in the waves | One with no turn kept a name to itself and its rovers, and the author lacked what one frame had lost: 93.8% were members of 99.5% heard | The verdicts and the pool: 98.7% |
| Listeners' first turns at full power | Two of one colour jammed all between them | Half a reach: 99.5% |
| A station that is down leaves its turns empty, or to the nearest | No guard spoke in a flood: 49% counted, of 94% heard | To the one that is as far along the fence: 81 to 90% |
| A second roll call before the poll | 51 ms | The muster: 6 to 9 |

## One motion a run

1. A rover enters under one name, the best of the run's first invitations. One that has started during the run does not enter.
2. Entries are sealed for that name, and a motion needs a quorum of them. So only one list can draft one.
3. A deputy locks one draft, and a motion is sent only once most of its list have.
4. A deputy is named by its sign, which has bits of its start's salt, and one that has started during the run locks nothing. So neither a restart nor a copy locks twice.

This replaces the endorsements, their count and the second attempt. A run is lost if the author dies between the offers and the end of the launch, which is 12 ms, or if three deputies die before.

`cargo test -p quiet-mesh-core --test thin_proofs lock -- --nocapture` plays every history on the product's `Lock`, with three rovers and any frames lost. The rovers and the restarts are modelled there, and whole runs test them in the product.

| Lists | Restarts | From | States |
|---|---|---|---|
| Two of three, which share a station | 1 | The start | 479,480 |
| One of three | 2 | All have entered | 39,735 |
| One of four, and of five | 1 | Two have locked drafts of their own | 6,825 and 851,862 |

None has two motions, and each draft is the motion of some. Five controls each give two: a rover takes another name, a restarted rover enters, a restarted deputy locks, frames open under any name, and drafts need no quorum.
A machine that goes back to a snapshot of its memory within one run could lock twice, as could a copy whose salt matches in 10 to 16 bits. Votes name the motion's digest, so two results would still need a quorum for each.

## Measuring

The roll call is the measurement. Answers and probes of all colours share its slots, packed so that none reaches a waiting listener within 1.7 times its own distance. There are three packings, which take turns, so two answers that terrain makes collide do so in one pass of three.
The verdicts move each station's `Gauges` for the next run. A run's own steps are fixed at its start, so no cover drops after its promise. A station must save its gauges: on rough ground a fence that starts from its survey commits nothing.

## What is left to build

The first four make the census run, and can be built side by side.

| Job | How |
|---|---|
| 1. Class and timing | `Class` holds a `Shape`, and `Fleet` a `Layout`. `Timing` takes its blocks from `Timetable`, which moves to `fleet` with `Law` and `Layout`. `Load` is `rovers()`, `max_degree`, the entry's bytes and `motion_room()`. A motion must be cut to that room, since the launch has no more |
| 2. Plans | `Plan` gains a mask for muffled slots, and takes its ranges from `Ladder`. `Noise` is a cover, from rovers too. A relay's plan now follows from what it has heard, so the driver asks the carrier for each block's, and `Cues`, `Gate` and the fix go. The channel and the audit need a receiver's hearing in each slot. At a roll call or a muster the radio must be given the covers and calls up to the last contest or the poll, as it is today, or every crash is a loss of power |
| 3. `Carrier` | One adapter holds a `Relay`, a `Rover`, or both for a parked rover, which gives its row and vote to its own relay and never speaks as a rover. It seals for `binding()`, fills where `frame` gives none, calls `note_sent` for each past turn before the next `hear` or `frame`, and keeps the last block for a slow radio's late frames. Its `Clerk` is `Motion::draft` and `is_quorum`. A spare's greeting becomes a row of no bytes for each station that a verdict has down, numbered after the rovers, which gives `relays_down` |
| 4. Gauges | One record in a relay's store, written when they change |
| 5. Parcels | Below. Until then a fleet whose relays have all lost the book cannot go on, so this is needed before a release |
| 6. Notice | One block of outward waves at the end, as long as the naming, with the courier's frames. `Courier` also takes the parcels that no rover wants |
| 7. The audit | It plays `Duty` and `Guest` themselves, as `air.rs` does. On the default fence only posts that hear a fifth less far can show a broken law |

### Parcels

A parcel is a **piece** with a label: an edition of the book, a sender's orders, a result, or an announcement.

1. A contest's frame gains one byte, the rover's claim, and the last two echoes name the seat with the best. That seat is given once.
2. One block after the last echo is a poll in which that seat has every turn: `Turns::Seated` with one seat, and no limit on laps. Its frames have a piece of 96 bytes.
3. It has turns for `motion_len × seats / quorum` bytes and a third more, so the cells of any quorum bring a whole book in one run. For the census that is 6 turns, or 12 slots a colour and 28 ms. With orders it has turns for the bundle and four more.
4. Each piece is a random sum, as in the spread. A relay keeps one `Blob` for each label, and a second of what has passed it, so 140 cells that bring one book cost the gather one book. Pieces take the gather's turns once every row has been sent from nearer the root. The gather gains the bundle's frames, and the book takes what is left over, since a run with no book has no motion.
5. The naming carries the root's edition, and the invitation passes it on.

### Missed results

Relays keep none, so a restart or a theft touches none. A result names the committed run before it, so a rover knows exactly which one it lacks next.
It asks for that run in its claim, the least such ask reaches the author with the rows, and the motion repeats it with a count of pieces that the asker has. In the next run each holder offers its pieces as a parcel, read from its disk, and they follow the motion in the spread's last frames. Short results go several to a blob.
That has no window, and needs the driver to read an old result on request. Until it is built, `archive.rs`, `ages.rs` and `lessons.rs` carry over: a verdict and the invitations tell the pages.

### Blind relays

Rows and motions are already bytes to everything but the `Clerk`, and a rover's number may be an alias. `Duty::plan` and `Guest::plan` take their `Draws` from the caller, so each listener's can be under a key of its own. A guard needs none. What remains is in the book: values that are sealed at full width, and a draft that only copies them.

### What it deletes

| Goes | Lines |
|---|---|
| `carrier/fenced`, but for the three files above | About 3,200 |
| `fence` | About 2,100 |
| `schedule/cells`, `fleet/{contest,timetable}.rs`, `fleet/lengths/{fenced,frames}.rs` | About 1,300 |
| Their tests in the core, and those of gaps, roots and spares in the simulator | |

What replaces the first and the third has about 2,700 lines, before parcels.

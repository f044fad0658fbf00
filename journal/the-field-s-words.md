# The field's words, and one folder for the fence

## The problem

A review of 0.14.0 found that a newcomer could name each crate, but not the parts of the core. The fence lived in four folders under two
names. About thirty types were private metaphors, and three words had several meanings: "seat" had four, and "order" and "guard" two each.
A field lead who read the manual had to guess at book, motion, parcel and notice.

Entries that are older than this one use the words on the left.

## The names

| Was | Is |
|---|---|
| motion | proposal. What gossip called a proposal, a proposer's name for its table, is a **nomination** |
| book, edition, heading | snapshot (of the replicated state), version, header |
| deputy, author | acceptor, proposer. In gossip a deputy was something else, and is a **backup** |
| parcel, freight, haul | blob, `BlobBuffer`, `Budget` |
| veil, desk, office, clerk | `RowCipher`, `Replica`, `RelayState`, `Drafter` |
| `Duty`, `Guest` | `RelayScheduler`, `RoverScheduler` |
| gauge, dice, thrower | link estimate, `RandomStream` and `KeyedStream`, `StreamOwner` |
| seat | In a cell, a **reservation**. At the channel, an **endpoint**. In the store, a `StoreFile`. In the census, the `Incumbency` |
| notice, muster | beacon, heartbeat. The daemon's `Notice` is a `Notification` |
| horizon, tenure, understudy | watermark, `Membership`, `StandbyCarrier` |
| tape, door, shelf | `Segment`, `open.rs`, `snapshot_record.rs` |
| A listener's order to a caller | call request |
| guard slot | cutoff slot |
| `fence/`, `fleet/cells/`, `schedule/cells/`, `carrier/fenced/` | `fence/geometry`, `fence/timetable`, `fence/access`, `fence/transport` |
| `journal/bug-NAME.md` | `journal/bugs/NAME.md` |

JSON and files keep the old words, by `serde(rename)`: the reasons `fetching-book` and `motion-too-long`, the phases `orders`, `parcels`,
`muster` and `notice`, the fields `guard_slot`, `deputy_slot`, `order_slots` and `muster_slots`, and the files `gauges` and `notices`.

## The options for "book"

| Word | Against it |
|---|---|
| table | It already names gossip's set of entries, every CSV file in `scenario`, and the manual's own tables |
| ledger | It suggests an append-only log, which this is not, and it names the log of formats 1 to 9 in `upgrade` |
| replicated state | "State" is what an algorithm keeps, and that is one part of it |
| **snapshot** | Three comments used it for an image of memory. They now say "image" |

Raft uses the word in the same way: the whole replicated state as of one index, which a replica that is behind is sent.

## How it was done

One script renamed whole words within identifiers, comments and pages, each rule limited to the folders where the word had that meaning.
The compiler cannot see three kinds of mistake, so each was looked for:

- **A new name that shadows an old one.** The script listed each file that had both. There were three, and all were harmless.
- **A renamed field of a type that is serialised by name.** Comparing all `Serialize` types before and after found ten. The roster's `Shape` was among them, so
  without that step no saved fleet would have opened.
- **A bare variant in a pattern that becomes a binding.** One test had `Orders =>`, which then matched every stage. Only a warning showed it.

A verb was the script's weak point: "could seat the whole fleet" became "could reservation". The changed comments were read for that.

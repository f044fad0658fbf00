# Receipts that add up, and withdrawals that a run commits

## The problem

Six known issues told an order's sender something false, or carried an order that was called withdrawn. They had three causes.

| Cause | What it did |
|---|---|
| The only receipt was an entry that named the carrying run as its last commit, and an order to all needed a quorum of those in one run | `expired` for an order that had arrived: among rovers that take turns, at an addressee that only learned the result, and at one that committed the next run without entering it |
| One rover's files confirmed a withdrawal | A lost log undid it. A moved folder had to give up its open orders, since its original might have withdrawn them |
| The log knew too little of orders | 15 bits of a withdrawn order, nothing of a delivered one, and nothing of an earlier start's places |

## What was built

A bundle now carries **notes** beside its letters: a receipt from an addressee, or a withdrawal from a sender. A note bids for the room of an order with no text. So no run is longer, no entry has a new bit, and a relay sees what it sees of a short order.

- The entry is still the usual receipt. A rover sends a note only if its entry does not name the carrying run.
- An order to all that its first receipts do not settle keeps a bit for each station in the snapshot. The length is the class's, so it shows nothing of who holds the order. Nothing needs a quorum of rovers in one run. The clause for added rovers that have yet to come still reads the header's voters, and must change if those stop being rovers.
- A withdrawal is `withdrawing` until the snapshot has it. The snapshot keeps the last 8, and the run of the last that it dropped. An order that is sent again after a lost log is `withdrawn` if it is among the 8, and `unknown` if it may be among the dropped. Neither is carried.
- The log has a record for orders: whole digests of the last 64 withdrawals, and the delivered orders to all that some rovers did not confirm. A sender whose store lacks the carrying result has such an order carried again.
- Every restart leaves places free below its first new order, and a client repeats the `place` that it was given. An acknowledged order that the log lacks goes into that gap. The journal had called a backup's order undecidable, which held only while the client could not say that it had been acknowledged.

## Options

These were weighed by reading, and only the last of each group was built.

| For | Option | Verdict |
|---|---|---|
| A learner's receipt | A bit in every entry | In the open part relays would see who lacks an order. In the sealed part it can add a byte to each of 800 rows, and change a running fleet's timetable |
| | Repeat the order until the addressee commits it | No run may carry it after its last |
| | A note | Built. It takes one of a run's four senders, so notes for an order to all take only spare room |
| Adding up | The sender counts | It misses the receipts of the runs that it is away for |
| | A count in the snapshot | A rover can name one commit in two entries, and on a fence the reader may lack the base that would show that |
| | Bits in the snapshot | Built. They get 256 bytes in all: two orders at 900 stations. Others are dropped and offered again |
| Withdrawals | Keep all | The state would grow for good |
| | One mark for each rover | Every lost order since the mark would end `unknown` |
| | The last 8, and one mark | Built |
| An addressee that is away at the last run | Wait for as long as it can learn the result | An order to a dead rover would stay open for 768 runs |
| | `expired`, and `delivered` if a receipt comes | Built. Each is true when it is told. An addressee that has been heard since is waited for |
| Orders for a rover that is gone | End them when it is retired | A retirement can be taken back, and a dead rover is not retired |
| | A limit for each addressee, and only spare room while it is away | Built. With the limit alone, 64 long orders would still have held the air for 64 runs |

## What went wrong

- We first let every copy of a folder offer its open orders, since a committed withdrawal stops them. An old case came back: the original was out of reach, so its withdrawal was not committed. A folder now notes its path. It gives up its open orders if it is another folder and that path is still taken, as after a copy or a restore, and keeps them after a move.
- The search's seed 155 called an order delivered by a run that its addressee lacked. That run had repeated the order beside the late receipt for an earlier one.
- With epochs, its seed 33 never ended an order that all had. The snapshot dropped a sender's receipts while that was retired, so 0.14.0 would have called it `expired`. They now wait 768 runs.

## What stays

- A copy whose original was deleted has the bytes and the surroundings of a moved folder. It offers an order that the original was still `withdrawing`.
- A bare repeat with no `given`, after a lost log and over 8 later withdrawals, is carried. It has the same bytes as a new order under a key that the rover never saw, which must be carried.
- A withdrawal that 0.14.0 confirmed was never committed, so it rests on the log and the clients' notes as before.
- The season with seed 915000011, whose delivered order missed one inbox, was not played again. Its likely cause was played by hand: every store with the result was put back. That is mended unless the sender's log is lost too, or the order's last run has passed.

The tests are in `crates/sim/tests/sim/receipts.rs` and `crates/search/tests/ledger/orders.rs`.

# Where the air goes

[Where the time goes](where-the-time-goes.md) is about the stand-in's processes. This is about the field's time, which is air. It comes from this command, and does not depend on the machine:

    cargo run --release -p quiet-mesh-sim --example phases -- --seed 95000 --fleets 1 --runs 2 --loss 0.1 --algorithms census,orders --reports 128 --phases

That is 800 rovers on 30 km, with 5% of the stations down and a tenth of all frames lost. One rover gives an order, and each sends a report of 128 bytes.

| Column | Method |
|---|---|
| The busiest radio's frames | The most frames that one radio sent and heard in each block, times the slot. No schedule carries the same frames in less |
| A relay sends, listens, rests | The mean of the relays' plans. In a cell's phases, what it sends is mostly noise |
| Rovers heard | The milliseconds into the contests at which a relay had heard half of the rovers, 90% of them, and the last |

The other phases have no tail of their own: their lengths are public, so every station ends them together.

## After the fixes of 0.16.0, before any work on speed

The census takes 1.41 s with orders, and 1.19 s without. The window takes 4.50 s. Retries add 3.51 s to the deadline, and this run used none.

| Part | ms | The busiest radio's frames | A relay sends, listens, rests | Rovers heard: half, 90%, last |
|---|---|---|---|---|
| Beacon | 29 | 27 | 4%, 89%, 7% |  |
| Opening | 90 | 33 | 6%, 38%, 56% |  |
| Contests | 679 | 68 | 76%, 6%, 18% | 102, 254, 642 |
| Blobs | 251 | 30 | 83%, 3%, 14% |  |
| Gather | 165 | 148 | 4%, 85%, 11% |  |
| Proposal | 28 | 27 | 1%, 19%, 80% |  |
| Spread | 103 | 97 | 4%, 89%, 7% |  |
| Vote | 31 | 25 | 3%, 90%, 7% |  |
| Delivery | 23 | 23 | 4%, 89%, 7% |  |
| Watches | 15 | 12 | 3%, 90%, 7% |  |
| Retries | 440 | 0 | 0%, 2%, 98% |  |
| Opening, in the window | 90 | 33 | 6%, 38%, 56% |  |
| Contests, in the window | 1590 | 133 | 78%, 6%, 16% | 270, 698, 1341 |
| Gather, in the window | 1484 | 1355 | 4%, 82%, 14% |  |
| Proposal, in the window | 282 | 282 | 1%, 22%, 77% |  |
| Spread, in the window | 1042 | 953 | 4%, 89%, 7% |  |
| Watches, in the window | 15 | 12 | 3%, 90%, 7% |  |
| Retries, in the window | 3071 | 0 | 0%, 1%, 99% |  |

- **The contests wait.** The busiest radio needs a tenth of their slots, and 90% of the rovers have been heard after under two fifths of them. The rest is kept for a camp of 40 that could stand in any cell.
- **The crossings are busy, with repeats.** In the window the busiest radio has a frame in nine slots of ten. Every report goes in to the middle, is launched, and goes out again, and none of the three overlaps another.

# Parcels, missed results, and the last second of air

[The thin fence's carrier](the-thin-carrier.md) could count rovers, and do nothing else. To become the product's it had to carry the book back to relays that had lost it, and orders, states, announcements and missed results,
through relays that read none of them, in under 1 s for 800 rovers.

Figures are from `cargo run --release -p quiet-mesh-sim --example phases -- --fleets 4 --loss 0.1`: 800 rovers on 30 km, with 5% of all stations down. The fence's rule changed meanwhile, so compare only within a table.

## One kind of parcel

All five are a label and a blob, in `freight.rs`. A relay keeps each blob's sums, and three subspaces of them: what anyone has sent, what has gone inward past it, and what outward. A turn goes to a sum outside the one that applies.

| Choice | Not taken | Why |
|---|---|---|
| The carrier carries announcements itself | The courier takes spare frames, as in 0.7.0 | That allowed four runs just to cross the fence. A spare frame knows nothing of what has passed |
| Parcels share the gather | A block of their own | Each crossing costs 20 ms before its first byte |
| The delivery has a block of its own | The spread's last frames | Rovers cannot say what they lack, so the motion needs those. It costs those 20 ms, and was not tried |
| `relays_down` comes from rows for the relays that are up | Rows for those that are down | Nobody reports from beyond a break, and one lost answer would name a live relay. All of them fill about one frame |
| An ask rides in what an entry leaves of its frame | An ask is a parcel | In one camp, a sender of orders would have the parcels for ever. Equal asks share one of 16 rows, so 800 askers cost no more than 16 |

A byte from one rover costs 38 µs at 12 colours, since every colour needs the time and a turn takes 2.83 slots. So the parcels have five turns a cell, and an announcement of 1,500 bytes takes two runs.
With one seat, 3 of 20 rovers needed more. A rover with an announcement now seeks a seat in every cell. Five turns are only a mean, so by calculation a rover with a single cell still misses about one time in three.
Two of 30 relays on a short fence never got one out at all, since the waves gave them no turn.

## Missed results

Relays keep none. The deputies repeat the asks with the motion, and in the next run every holder offers the same parcel. The oldest ask goes first, or each new one would interrupt a long result. Within an ask the latest does, since that is the one that a crew waits for.

| A rover of 12 has missed | 0.7.0, by its tests | Now |
|---|---|---|
| One short result | 1 run | 2 |
| 40 short ones, spread out or in one camp | 4 in a camp | 9, or 14 |
| 30 of 1,300 bytes | 32 | 42 |
| Each of 16,000 bytes, spread out or in one camp | 1, or 6 after the relays restart | 4, or 15 |

That is the price of blindness. Parcels for 16 KB in one run would take 0.6 s. Results are padded one by one, and sealing a run's batch at once would carry more short ones.

The plan had no window. We kept the 768 runs, since a holder would have to read its disk on request, and the stream of events has that window too.
A rover cannot tell a run that aborted everywhere from one that it missed, so an ask that goes unanswered is made less and less often. At first that also caught long results on their way: 11 of 32 came in 768 runs.

A rover that had just learned some results offered them back, and took a third of the runs. The table above was measured before that was mended.

## What the air bought

| Contests, at 12 colours and in 40 runs | Air | Camps of 40 | The same, packed at one end, in runs that commit |
|---|---|---|---|
| One deviation shorter | 1.01 s | 98.0% | 94.1% |
| **As they were** | 1.07 s | 98.6% | 96.0% |
| One longer | 1.14 s | 98.8% | 96.4% |
| A ceiling that rises a fifth less | 1.07 s | 98.5% | 95.9% |
| Hardly any second seats | 1.07 s | 98.6% | 95.9% |

A contest's yield is nearly flat in its ceiling, so only time helps. We gave up two colours and not the camps: 10 take 0.97 s and 214 stations, where 12 take 1.09 s and 204.
The poll was cut instead, by 37 ms, since a large fleet has votes to spare. A fleet of a few camps gets longer contests and polls, since it may need every rover of one full cell. So 40 rovers take over 0.7 s.

At 10 colours, 97.2% of packed camps were counted in 120 runs, of 98.7% that a cell served. With 5% crashing at any moment up to the deadline, none of 400 runs was lost. Three quarters of such moments fall in the silences.

## Deaths at the centre

The author was a single point of failure for 12 ms. After the pool the deputies mostly have one draft, so each whose own is the locked one now sends it in its turns. That costs no air.

A root with a bad antenna lost 7 runs of 40. A listener whose answers, or whose roll's, are mostly heard in only one pass now comes after all others, and so does one that hears under a third of its roll. None of 40 was then lost.

## Two false alarms of the model

The model takes nodes with one hash for the same. It reported a wrong state, and then an order that was delivered and never carried. Both came from a relay of another history: its hash lacked its sealed book between runs, and its parcels' bytes.

## Left open

- If all links across one place work only outward, the rovers beyond it take a root that cannot hear them.
- All askers share one parcel a run, so rovers with new stores, which each seek 32 results, can keep others waiting for as many runs.
- The model of whole nodes does not find a motion that too few deputies have locked. A guard finds that planted bug, so it names only the guard. No test finds an author that is chosen without regard to what it heard, probably since the pool makes up for it, so that bug is no longer planted.
- The first book has long salts. From camps packed at one end, 27 of its 31 pieces came in one run.
- [The rule for rovers that are behind](bugs/a-slow-hand-back-after-many-lost-stores.md) is unchanged.

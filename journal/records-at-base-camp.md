# Records and urgent messages at base camp

## The problem

A rover may forget a record once base camp acknowledges it, and a subscriber wants each record whole, in order and once. Between the two stand a gateway that can be killed, a history that can be lost or put back, and perhaps a second gateway that hears every record at the same moment.

## Saving

Each window is one SQLite transaction: every rover's assembler, the records that it finished, and the reports. The acknowledgement follows the commit. So an old history has old assemblers, whose answers send the rovers back, and a restore needs no step of its own. The file is opened afresh for each window, since a write to one that has been moved away would be acknowledged and lost.

A window's reports are one blob of 20 bytes a rover. A line for each would be ten million lines a season, and JSON about twice the room. A window is keyed by its run and by the station that heard it, so two gateways' histories merge with no rule for conflicts.

## Publishing once

MQTT at QoS 1 repeats whatever was in flight when its publisher died, and QoS 2 helps neither a lost disk nor a second gateway.

| Where to keep how far a rover's records have come | Verdict |
|---|---|
| In the history | Not built. A restored history publishes again all that the rovers send again |
| In the gateway's own store, as for `result` | Kept, for a broker that forgets. Alone it repeats a batch after each kill, and all after a lost disk |
| In a retained cursor behind the records, as for `runs/` | Not built. A kill between the two repeats the batch |
| The gateway queues the records for itself, in a lasting session | Not built. A second gateway has no such queue from before it started, and the broker's limit on it would crowd out inputs |
| **The record itself is retained** | The broker has the record and the cursor in one step. The cost is that a new subscription gets each rover's last record again |

A gateway that has the retained record goes on after it in its own order. One that lacks it, being behind, compares places. A wrong clock can give a record a place that is too high, so any record that was taken after the retained one arrived follows it too.

Two gateways still both see that a record is unpublished. A delay by rank fails under load, and `online` says nothing of whether the other has the key, or is on the rover's side of a break. So each batch needs a numbered turn, whose first claim at the broker wins. The claim's echo also proves that all earlier records have been heard. A gateway takes the turn from another once its records have waited 10 s with no claim.

`test_records_come_whole_in_order_and_once_…` fails without the turns, and fails if the retained record is ignored. It also passed once on RabbitMQ, and once under MQTT 3.1.1.

**Left.** A gateway that stalled for over 10 s between its claim and its batch could repeat that batch, until [a shared client id](what-no-design-can-tell-apart.md#what-was-fixed) stopped it. Two that are on bridged brokers still can, since those do not order claims. A record that one gateway has acknowledged, and that is lost with its disk before any broker or backup has it, comes again only while its rover keeps it.

## Urgent messages

They are read from the archive and not from the history, so a damaged history hides no alarm. Clearing is kept in the gateway's store. If that is lost the banners come back, which is the safe way to be wrong.

## Export

| `benches/history`, once, at opt-level 2 on a machine with a load of 125 | Seconds |
|---|---|
| The gateway starts; the page | 0.31; 0.06 |
| By rover and day; each rover's last report of each day | 0.42; 0.38 |
| One rover's season of reports; all of today's | 0.46; 0.14 |
| All seven million reports as CSV; GPX; GeoJSON | 7.6; 6.8; 12.8 |
| 140,000 records | 1.7 |
| By rover and run, ten million lines | 12.0, where the `csv` crate's serialiser took 17.7 on another day. It is now written by hand, in 20 lines |
| The first backup; the next; a restore | 2.9; 1.4; 3.3 |

## At 800 rovers

With a made-up history of 300 runs, a gateway that was killed twice published 3,342 records in 17 s, each once and in order, and 800 reports. Chromium drew the 800 positions at a phone's width, from a page of 550 kB.
The browser's whole test did not finish on 800 real rovers. At a load of 360 a run took 20 s, and a wait for a rover that was then missing once in 12 runs ran out. That rover now goes missing once in 6.

## Wrong guesses

- I took a window's time from its run's report. But the window ends before the run does, so a screenshot showed "in run 27" with no age, and a record could be published with none. A window now keeps the time at which it was saved, for as long as its run has none.
- A wrong key always ended the gateway. An epoch by hand brings a new one, which would have stopped the census at base camp too. A key that has once been right now raises an alarm.

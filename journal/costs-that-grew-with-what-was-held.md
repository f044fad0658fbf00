# Costs that grew with what was held

Three costs grew faster than their work. `benches/costs` measures each on real processes, by the kernel's counts of CPU and bytes. The machine was busy, so wall times are left out.
"Before" is 0.16.0 with its fixes and without these changes. It and 0.15.0 are release builds, and "now" is the slower dev profile.

| | Floor | 0.15.0 | Before | Now |
|---|---|---|---|---|
| Pages written for each of 3,000 orders of 100 bytes | 8 kB: a page in each of two files | 375 kB | 731 kB | 24 kB |
| And for each one's withdrawal | 8 kB | 421 kB | 883 kB | 23 kB |
| The rover's CPU for each order | 0.7 ms, as for an input | 1.7 ms | 2.2 ms | 1.0 ms |
| The gateway's reads in a run, after 13,000 runs of 800 rovers | 0.5 MB, as after 200 runs | 59 MB | 62 MB | 0.8 MB |
| Its CPU in that run | 22 ms, as after 200 runs | 124 ms | 126 ms | 30 ms |
| CPU of the gateway and its rover in a second while 10,000 inputs wait | 3 to 4 ms, as with none | 160 ms | 154 ms | 10 ms |
| The same while the rover has no clock, so that all are queued, and their first answers go out | 3 ms | 121 ms | Not measured | 13 ms |

## The outbox

It was one record, which each order wrote whole. Moving it into the log, so that an order outlasts either file, had doubled that.

| Option | Why not |
|---|---|
| A record for each order | It covers two of the outbox's twelve lists. Those of withdrawals, and of orders that a lost disk had taken, grow as long. A start would also have to find the records, and the store cannot list them |
| A difference of the encoded bytes | It needs a general search for moved stretches, and the whole outbox encoded for each order |
| Noting each change where it is made | Some thirty places change the outbox, and one that is forgotten loses an order at the next start |
| **The whole, and a record for each change, found by comparing lists** | Chosen |

These were weighed and not built. The comparison is right for any two outboxes, and a dev build asserts that each change reproduces the outbox. A new field does not compile until the comparison has it.
The whole is saved again once the changes, at a sector each or more, have taken its size. An outbox of under a sector, and a microcontroller's, is always saved whole. So is the first write after a start, since a start may amend what it has read.
The record of the whole is unchanged, so no conversion was needed.

What the station tells its clients still follows from the very records that were synced. It costs a third copy of a large outbox in memory, about 1 MB at most with short texts.

**What is left.** Half of the 17 kB that an order hands to the kernel are the two files' heads, which an input pays too. A write that straddles a page dirties two.

**Found on the way.** The saved outbox has never had the order log, except just after a start. So `bundle` offers a committed withdrawal again once the snapshot has forgotten it, though it asks the log whether it may stop. That costs only room in a run, and gives an absent addressee another chance, so it stays.

## The history

After any write the gateway parsed every run's report, counted all records, and read all messages. With reports there are two writes in a run.

Each write now notes the first run of which it may have changed anything, in a trail of the last 64 editions. The gateway keeps what it has parsed, and reads on from that run. A restore says 0, and so does an edition that is not in the trail, as in a file that was put back.
Having the gateway remember only its own writes would be shorter, but could not see a file that was overwritten with an older copy.

Days, seasons and wrong clocks are still worked out from all runs, in memory. A late run can change any of them, and that takes a few milliseconds. Finding when each missing rover left took a pass through the season for each, and now takes one for all.

**The cost.** Damage to an old run's page is now found at the next start, `backup` or `export`, and not in the next run.

## Waiting inputs

The gateway asked its rover after every open request whenever ten times the last round's duration had passed, which is a tenth of a core by design. It also went through all of them three times in each 100 ms, to find the queued ones, the new answers and the last readings.

It now keeps those as sets, and asks after all only when the station's state changes. In between it asks after 64 of each kind every 2 s: the oldest, the newest, and others in turn. If any has news, it asks after all before it sends any again.
With up to 64 open requests of a kind, nothing has changed. With more, an order that another client withdraws may be noticed only at the next run.
That mended only the inputs that the rover had taken. With a rover that has no clock, the same 10,000 still cost 106 ms a second. Each batch of 64 answers was found by a pass through all, and so was each try of the queue.
The requests now list the places that have changed, which left 64 ms. A queue that did not move also rests for 0.1 ms for each request in it, unless a new one comes or the station's state changes. So up to 1,000 are tried as often as before.
Those figures are of `benches/costs waiting` with its channel killed, and were taken over 8 to 30 s.

A count of writes in the station's status would need no sample. But a deadline, a restart and a shut-out change fates with no write, and each cause that the count missed would be silent.

## The other interfaces

Against 0.15.0, in release builds played side by side. Figures are CPU, but for the two rows from `benches/disk`:

| | 0.15.0 | Before |
|---|---|---|
| `submit --key`, CPU of the client and the rover | 4.2 ms | 4.0 ms |
| The same after 17,000 keys | 3.5 ms | 3.6 ms |
| `order` | 4.5 ms | 4.3 ms |
| 200 clients' inputs in a second | 6,700 | 6,900 |
| A start with 200,000 keys, and with the store lost | 0.11 s; 0.6 s | 0.07 s; 0.8 s |
| `fleet status` of 20 rovers | 5.4 ms | 5.8 ms |
| `export` of 4,000 runs of 800 rovers, by rover and run | 2.7 s | 3.1 s |
| Of all their reports | 1.6 s | 1.7 s |
| The first `backup` of those 100 MB | 0.3 s | 1.7 s |
| The next | 0.2 s | 2.6 s |
| `restore` | 0.3 s | 1.2 s |

A backup is the widest gap, and is the price of checking every row and reading the new file back. Reading it from the medium in one sweep, and hashing in large parts, then took the next backup from 2.3 s of CPU to 1.4, and from 3.5 s in all to 1.5. It still grows with the history and not with what is new, since a backup is never changed in place.
A rover's [erasing of records](bugs/a-backup-silenced-a-rover-s-api.md) was also mended.

## On an idle machine

Release builds of 0.15.0 and of 30aa4da7 were played in turn, three times each, on 32 cores of an AMD EPYC. These are medians and ranges.

| | 0.15.0 | Now |
|---|---|---|
| 2,000 of `submit --key` | 10.1 s (10.0 to 10.8) | 10.5 s (10.1 to 10.9) |
| The rover's CPU for each of 3,000 orders | 2.03 ms (2.02 to 2.12) | 0.92 ms (0.87 to 1.01) |
| And for each withdrawal | 2.04 ms (2.04 to 2.07) | 0.80 ms (0.79 to 0.86) |

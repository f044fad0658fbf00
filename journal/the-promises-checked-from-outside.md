# The promises, checked from outside

A model that wrote none of the code listed what the brief and the manual promise, and played fleets of real processes against that list.
Its driver and checker are in Python, share no code with the product but the Python client under test, and are not in this repository.
**No result, sum or fate was wrong.** It found changes that came late or never, lost runs, and one cause of a needless `unknown`.

## The promises

| Promise | Source | Check |
|---|---|---|
| A run never ends early | [Promise 1](../docs/promises.md) | No outcome is told before a reading of the channel's clock that is short of the deadline. Rovers are asked in the last slot. `end_slot` is the run's length |
| Nor late | The same | A rover that met no fault in a run has its outcome with the virtual clock held at the deadline, or within 1.5 s of being asked on the real one |
| One result for each run | Promise 2 | Every report agrees, whether committed or learned, and whether by HTTP, the event stream or MQTT |
| It is kept, and never undone | The same | No outcome changes. A rover with its disk has every commit at the end. `follows` passes over no result |
| It is exact | The same | Each member's tally is the sum of its inputs. `count`, `sum`, `season_sum` and the rows follow from the tallies, across seasons. The coordinator is a member. A reading is one that was set, and never goes back |
| No input is dropped or counted twice | Promise 3 | It is in every tally from its `first_run` on, and in none before, unless its log was lost first |
| Fates and receipts are true | [The API](../docs/api.md) | Each is held against the run that really first counted the input. `lost` and `unknown` need a lost log, a closed season or a missing answer. Every client gets a last word |
| A key gets its first answer | The same | Also for the busiest keys, and from a new process. Another amount is refused |
| Orders are true | [Orders](../docs/orders.md) | A result has only those that its members sent, and one that is `delivered` is in the run named |
| Progress | The promises | With at most 5% of the relays struck, or one, and three quarters of the rovers sound, a run commits and has 99% of the sound ones. With no fence only runs with no fault are judged |
| A theft or a replacement is in force within three runs | [A fleet's life](../docs/fleet.md) | On a fence `fleet` names at most the third run. Every commit from then on is of that epoch, and counts nothing of the old hardware |
| No run is lost to a change | The same | Progress is owed beside a change too |
| A station that was away catches up | The same | Scripted cases |

Hiding, which is promise 4, had an attack of its own, and is not judged here.

## Method

Each **play** runs `provision`, a `channel` and a `station` for each rover and relay, and records what clients send and get back. Three rovers get 70% of the inputs.
A third of the sendings repeat a finished key, and a few keys get most of those. There are four kinds of client: plain HTTP by the steps in openapi.json, which also throws away 3% of its
acknowledgements; the Python client; `submit --wait`; and MQTT through a `gateway` and Mosquitto. Inputs are additions, corrections and readings.

| What strikes, at any slot | Whom |
|---|---|
| SIGKILL, SIGTERM, a loss of power, a restart at once, SIGSTOP, an absence of up to 14 runs, a disk that refuses writes | A rover or a relay |
| The store is wiped, or put back to a backup | The same, or wiped at a quarter of the rovers at once |
| Both copies of the log are wiped or put back | A rover |
| A cut | One station, or all on one side of a line |
| SIGKILL | All rovers, all relays, or both; the channel; a gateway, with or without its state; the broker |
| A drive to another place | A rover |
| `fleet stolen`, `replace`, `add` and `move`, a new season, an epoch by hand | Via a random rover or relay. Some plays overlap the changes, or cut off or kill that station |

Amounts are random numbers of 20 bits, so a tally shows which inputs it holds. The checker takes the inputs that the promises require in a run, and searches the doubtful ones for the rest.
The record does not show when a gateway or `submit` reached its rover. So where that rover has no report of a run, and the search fails, the tally is only bounded, and the next must be exact.
A seed does not replay a play, since keys and clients' timing are not seeded.

**The checker can fail.** A record is falsified in 29 ways, one at a time, and each must be caught by the rule that it breaks. Four of them change a tally at every station alike, with
all sums to match: an input counts twice, never, a run late, or beside its resend. All 29 are caught.

48 scripted cases change a fleet in one awkward way each, such as 22 thefts in a row, a stolen spare, or an upgrade from 0.9.0 with a theft under way.

## Counts

| Build | Plays | Runs with a result | Inputs | Faults | Changes | Tallies checked | Wrong answers |
|---|---|---|---|---|---|---|---|
| 0.9.0, with one play of 800 rovers | 19 | 1,439 of 1,529 | 55,527 | 2,356 | 243 | 31,181 | 0 |
| Drafts of 0.10.0 | 22 | 1,437 of 1,453 | 25,315 | 1,295 | 334 | 26,365 | 0 |
| **0.10.0 at bab9f19b,** with new seeds | 11 | 657 of 683 | 19,910 | 686 | 132 | 9,775 | **0** |
| The same, with 800 rovers and 253 relays | 1 | 11 of 12 | 1,915 | 136 | 3 | 8,664 | **0** |

The third row has 7 to 16 rovers to start with. It covers both rules, both clocks, `apertures`, `one-speaker`, 10% loss, 15% shadowing and 13 new seasons. All 439 runs that were owed committed, 377 of them beside a change.
On a fence, `fleet` named the third run for all 75 thefts and replacements. Five changes came later than it said, each after a fault at `--via`. 30 inputs ended `unknown`, and 15 of those were not counted.

**The 800 lost a run that was owed,** beside a theft and a replacement: it aborted with `fetching-book`. Ten inputs had no last word when that play ended, three calm runs after its faults. The committed runs had all but one of 8,603 owed members.
A second play of 800, on fa796765, had 2,769 inputs and 330 faults, and no wrong answer. It lost one of its 21 runs in the same way, again beside a change.

Of the 48 scripted cases 43 pass on bab9f19b. Two fail by the broken fence below, two by a theft in a move's period, and one by the first theft after an upgrade.

Faults of the driver cut two plays of 0.9.0 short, and stopped 37 clients in a third. They were judged as far as they went.

## Findings

| Build | Finding | Now |
|---|---|---|
| 0.9.0 | With 16 rovers the second theft took five runs, once a survey had moved three relays by 2 m while one rover was off. The manual said the tenth of 800 | Announcements were redesigned |
| 0.9.0 | In the stand-in, a stolen relay that still ran kept its id's seat at the channel, so its replacement was refused | **Open** |
| 0.9.0 | A member's report has no `counted` if its log was lost during that run | openapi.json says so |
| 0.9.0 | If the fence is broken, and a change is given to the small side, up to three runs abort after the break is mended | **Open** |
| The redesign's draft | If the station of `--via` was cut off while the fleet began an epoch that its own cancels, the theft never took force, and that station stayed out | Fixed before it landed |
| The same | With no fault, 8 of 105 overlapping changes took force a run later than `fleet` had said. The book took the parcels of an epoch's first run | Fixed before it landed |
| The same | A theft in the same period as a large move cancels the epoch of the 22 new relays. Three runs abort while they catch up | **Open.** `fleet` prints a `--catch-up` step, which was not tried |
| The same | The first theft after an upgrade from 0.9.0 took five runs, with four stations shut out and one move before it | **Open** |
| 0.10.0 | A rover with a lost log answers a correction `busy`, or an addition `not-saved`. A new Python process that repeats the key says that it may have been sent in run 0, so it is `unknown` and never counts | **Open** |
| 0.10.0 | On the plain rule, two relays that had missed an epoch stayed down for 20 and 22 runs. An announcement of 2.5 kB changed about every five runs meanwhile, which is the likely cause. Seen in one play | **Open** |
| 0.10.0 | In that play a `fleet move` that added at most 250 m said that the old ground keeps its fence, and then asked for all 21 relays to be moved | **Open** |

## Answers that were traced

`unknown` always followed the loss of both copies of a log, or of the hardware. Each had one of these causes, which the manual allows.

| Cause | How the record shows it |
|---|---|
| A season had begun since the input | From the changes |
| The rover had a start in which the client did not ask | From the client's questions. For a gateway or `submit` it shows only that there was such a start |
| The input got no answer, or its sender lost its state too | From the record |
| It was called `counted`, and was asked after again when the log had gone | The first word stands |

The plays lose logs far more often than a fleet would, and a run lasts under a second, so clients miss starts that they would see in the field.

A rover that has missed a change of timing says `pending` past the deadline, until it catches up, since the channel refuses it. The checker lists those apart.
One replacement took five runs, because the channel was killed in both of the runs that were to spread it.
A paused rover can name a `first_run` that has just ended, since that goes by its own clock. That run excluded it, so the promise holds.
Nine rovers with no fence, under four faults a run, committed 17 of 82 runs on 0.9.0. Most aborts were `too-few-disks`, and runs went on when the faults ended.

## Alarms that were the checker's

- It read the roster from an epoch's `stations.csv`, which keeps a stolen rover's role. That gave some 1,700 wrong members and sums. It now keeps the roster itself.
- Three plays had a tally too high, and later too low by the same amount. Each was a run that counted a rover which then failed, with inputs from a gateway in an order that the search did not try. Sums of those inputs matched each one.
- It took `lost` for false where the input had got only `not-saved`, and new hardware's `no-record` from before its first run for a missed deadline.

## Not played

Copies of a station, and images of whole disks; wrong clocks; writes lost in a power cut; slow disks; shards; `--channel sinr`; modems and firmware; a change of the period; `--without-old-quorum`;
`sites`; `dropped --resend`; TLS; floods; a relay that is moved without a survey; releases before 0.9.0. Take-backs were only scripted, with no load. The real clock played at most 12 rovers, with `--late-frames wait`.

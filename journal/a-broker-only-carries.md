# A broker only carries

## The problem

Up to 0.14.0 the broker was the gateway's second disk. It retained a hash of every key in 256 pages, with refusals and withdrawals, so that a repeat was known after the rover's whole disk was lost. A test against other brokers showed that no broker promises what that needs.

| Broker | What it did, within the rules of MQTT | Result |
|---|---|---|
| RabbitMQ 4.2 | It gives no retained message to a wildcard | A repeated 5 counted as 10 |
| A two-way bridge | As it reconnects, the far side's retained messages replace the near side's | Old pages came back, and 170 inputs summed to 181. A live alarm was wiped |
| The same | It passes an old retained input on as if it were just published | A new fleet counted an input that it had refused |

The cause is one: the gateway took a broker's silence for a key's absence. Around that had grown a probe, a second connection with a delayed will, a subscription to the broker's uptime and a read test every 3 s, each of which had bugs of its own.

## Options

| Option | Verdict |
|---|---|
| Ask for each page by name, and say old pages again | Not built. It mends these brokers. One that drops retained messages, or goes back while the gateway is off, still counts twice |
| Keep the pages, and check them against the tally | Not built. An addition and its correction cancel, so a list that lacks both passes |
| Doubt every undated key once the log has had a gap | Not built. It needs no new state, but a gateway that ran through the loss knows better |
| Doubt an undated key for a day after a loss | Not built. A later repeat counts twice |
| Trust the store for the runs in which it ran | Wrong. Another state can take a key during a stop of a second, and a later run counts it |
| A counter in a file beside the station | Not built. A missing file is a first start, an upgrade, or a folder in memory |
| **Compare the store with the station's log at each start** | Chosen |

## The design

**One stamp.** A key that the store lacks was not sent by any gateway before `known_until`. At a start the gateway asks the station for the keys that it has taken since then (`GET /v1/keys`), and whether it may have lost any. If not, it copies them, and the stamp follows the clock from then on. If so, the stamp stays for good. An undated key that the store lacks goes to the station as one that was unanswered since the stamp, and the station's own rule does the rest. The keys are copied in each run, so a key of `submit` is now known too.

| Lost | A repeat with no date | A new key with no date | With a date |
|---|---|---|---|
| The broker's memory, the log or the gateway's state | Its first answer | Counts | Counts once |
| The state, and the log after the gateway has started again | `unknown` | Counts | Counts once |
| Both at once: a dead disk, an old image, a spare | `unknown` | **`unknown`** | Counts once, or is `unknown` if it was first sent before the loss |

The bold cell is the price, and it lasts. Take two histories: key A is counted and the disk dies, or key B is. A then comes with no date. The fleet, the gateway and the message are the same in both, and A must count in only one. A [running total](running-totals.md) has no such cell, so the manual teaches that.

**`unknown` is not final for 12 s.** The rule of 0.14.0 was a bare first sending, and a date on each repeat until an answer is final. A sender that follows it thus mends its own `undated`, with no change to its program.

**Refusals** are in no log. A backup with a queued correction could count it after a later state had told its sender `underflow`. The same comparison shows whether any input has overtaken the correction. It then ends `unconfirmed` unless it is repeated, which a sender that was refused does not do. An `overflow` or `unknown-field` that a restored backup gets past is left: it needs a correction of over 300 million or a new field between the two.

**Withdrawals** rest on the run that commits them. An order with no `given` is new to a gateway that has lost its state, as it is to a station. Doubting it would have a spare's gateway refuse "Return" for good.

**The date comes back through the requests' queue.** That replaces the probe: what follows it there was published after it, which dates a bare correction, and one that is overtaken shows an overflow. Its `tenure` has replaced hardware give way to the spare. Nothing that is counted rests on its arrival.

**Senders' numbers** replace the other tests of the broker. They show any loss on any broker, by number, also the three that 0.14.0 called beyond a fix. A sender with no numbers no longer gets an alarm for a broker's crash, for a queue that drops its oldest, or under MQTT 5 for one of under 1,000.

**Retained inputs** are refused unless they name the fleet, and each refusal is saved, so that a bridge's replay is known. The first gateway of a broker used to take them, which trusted the broker to have kept `online`.

**State is said again** whenever a topic of the gateway's own brings anything but its last word. An old `cursor` also publishes the runs behind it again.

**`online`** follows the station, with 5 s for an answer. A power cut that takes the broker too leaves no will, so `true` expires unless it is renewed.

**The Python client** asks for a date and waits for a fresh one, since a retained one can be any age. It sends a correction only with a date from before its first call, which it notes by the time of day. The gateway saves its dates with their ages, and keeps the first of the season.

## Wrong guesses

- Retain As Published was first asked for only after a refusal. Mosquitto 2.0.11 keeps the options of a subscription that exists, so the bridge's replay still counted. It is now always asked for, and a session of an earlier release is subscribed anew, once.
- Dates that were away were forgotten with their connection. Under 3.1.1 an overflow ends the connection, so it raised no alarm.
- `unconfirmed` first took corrections of a closed season too, which no input can let through.
- A gateway with a new state first dated its whole backlog to run 0, and a season's fault test had a sound correction refused. It now takes the `heard` of the last gateway's date, as 0.14.0 did. An old or missing one only dates a correction earlier.
- A sender's date has only the run that the clock is sure of, so at an old image a new key ended `unknown`. A date now names the process that gave it, which would have the key.

An independent test then found four more.

| Find | Mend |
|---|---|
| The gateway followed a total by sending it again, which undid a correction that came after it | It sends one again only while the tally holds it, or the log has taken no key since. Totals and corrections share one queue |
| 10,499 totals filled the queue of a rover that was cut off, and an order got `busy` | A total that two greater ones follow is dropped |
| A paused gateway vouched for a key that another had counted meanwhile | After 3 s with no look at its station it compares again. Doing so for each gap would leave a gateway in doubt for good if the log went within a poll of a commit. So a key of `submit` that a run counts within that poll is not known, which takes a virtual clock |
| A retained correction that had been refused counted at a new state | A retained correction is refused, whatever its `fleet` |

## The known issues, played

Each test was also run against 0.14.0 and its Python client.

| Row | On 0.14.0 | Now |
|---|---|---|
| A correction that timed out before its sender had heard a date takes from the next season | It did not reproduce: it was refused | Refused |
| So does one that stalls on the line | The test fails | Refused |
| A new sender's sound correction is refused after a timeout and a restart of the gateway | The test fails | Counted |
| A covered correction behind a `busy` request is refused | The test fails | Counted. It takes the station's date while its cover is uncounted |
| A repeated reading loses to an older one in the queue | The test fails | Counted. A date names the readings that wait, in `after` |
| So does the reading of a client with no notes | The test fails | Counted |

The ten outside cases that use a broker pass with their set-ups unchanged, and RabbitMQ's also on a real one. Three older finds had set-ups that the redesign takes away or that race: two waited for `online` with the rover off. `test_a_repeated_reading_follows_…`, `test_a_gateway_leaves_the_broker_…` and `test_a_correction_keeps_its_cover_…` test their promises. The client of 0.14.0 passes six tests against this gateway, four of them with a lost disk.

## What is left

In each row the gateway gets the same packets at the same times in both histories. A field in the message closes it. The Python client sends the last two, and needs no number since it repeats until it is answered.

| One history | The other | The field |
|---|---|---|
| The broker acknowledges an input, and drops it | Nobody sends one | `seq`, and the retained number |
| A bridge holds a correction over the start of a season | It is published in the new season | `date` |
| A bridge brings an earlier fleet's retained input for the first time | It is published now, with the retain flag | `fleet` |

Refusing every retained input with no `fleet` would close the third under MQTT 5. It was not built: a sender that retains its total and reads no answers, as it may today, would then count nothing.

Under MQTT 3.1.1 a client cannot limit a message's length or widen its window, so a huge message takes as much memory, and a burst beyond the broker's queue is lost under an alarm.

A queue that was never sent [still ends `unknown`](bugs/an-unsent-queue-ended-unknown.md) if runs count the rover while the gateway is off, and the log is then lost.

## A spare's gateway

With the only gateway's rover dead for 45 runs, its spare never published the first 15. A rover with no store sought only the last 32 results, since it could not know what it had missed. Its row can: it names the last run that counted the id. A rover now seeks all since then, up to the usual 768. A wiped rover that was not away seeks no more than before, so nobody waits longer behind it. `a_spare_learns_all_that_its_id_has_missed` plays that with and without a fence.

An input that the dead gateway had answered `queued` was on no other disk. The spare's gateway raises an alarm, which names it if it had a number, and its sender's repeat or next total brings it.

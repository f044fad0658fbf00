# One rule for senders

## The problem

An independent test of the clients found six ways to count a key twice. In each, a sender vouched that a key was new from something that did not prove it. The [first fixes](bugs/a-client-vouched-for-a-key-that-it-doubted.md) mended each path by itself. That left three rules in three clients, two kinds of line in the notes, and false dates: a key in doubt was noted as sent "before the lapse", or "at any time".

A repeat raises two questions:

1. May a run have counted the sending that the client knows of? Its date answers that, for good.
2. May there have been an earlier one, which the client has lost? Only the station's guard answers that, for a day.

The API could ask only one at a time. A date switched the guard off, and no date left the first question unasked.

## The options

| Option | Verdict |
|---|---|
| Send a key in doubt with no date, every time | It counts twice in a later season, though its notes are whole. The MQTT client did so |
| Date it to the start of the lapse | Safe, but a new key ends `unknown` after one lost answer, where `undated` has a way on. After a restart within a day of a loss, the start is run 0 |
| The same, and close the line at each `busy` | Two synced lines for every retry, and a second process still finds the false date. Worked out, not built |
| Choose between those by the status | The station can recover between the status and the sending, and a gateway sends much later |
| Ask for the fate first, and then send with no date | The answer takes a run |
| **Send the true date, and `unsure`** | Chosen. The station asks both questions. It took three lines there |

## The rule

Every sending is noted with its true date, and each later one carries the first. That it was the first is a claim of its own, which one function in each language decides: `notes::doubt` and `find_doubt`.

- A key that the notes lack is new if the station has no lapse, or the notes have a visit from within it. It never is if the station had it from another client.
- Any other is in doubt, and its line says so. Each sending then says `unsure`, until the station acknowledges one or the user vouches.
- The doubt of a lapse ends if the notes turn out to cover the station's true one.

A `Delivery` begins unsure, so a path that forgets to ask is safe.

## Wrong guesses

- **A visit from within the lapse proves the notes whole.** Notes that an image has put back keep their early visits, and a second loss, of the whole log, has all of those within it. So a refusal as `undated` is noted too, and no earlier visit counts until the station takes such keys again.
- **Any such refusal shows a lack.** One for another client's key then shut out the notes' own new keys. And the answer can be from after a recovery, where the status was from before it. The client then reads the status again.

## What it costs

- One optional field in the API and in MQTT messages, and `forgot_keys` in `keys/date`. A client of this release needs a station of it.
- Notes that were idle through an image's lapse look the same as notes that it has put back. Once refused, they stay in doubt through any further loss of that day. In four plays of the tester's rig, with a loss every few runs, clients with kept notes were told `undated` 40 times, where they were 18 times before on other seeds. That was before the client read the status again. Each refusal names the way on.

## What stays

A reading is never in doubt. If its notes went with the rover's disk, a repeat can replace a later one. The rig showed that in five of eight plays. The other choice refuses every new keyed reading for a day at each spare, while the next reading mends a stale one.

## Tests

`python/tests/test_senders.py` plays all three clients on one folder of notes, through restarts, full disks, wipes, images and a season. Release 0.16.0 counted a key twice in 3 of its first 12 seeds, and this rule in none of 30. Its control vouches for every key. Also `test_notes_that_were_put_back_…` and `test_a_key_that_meets_the_end_of_a_recovery_…`.

# A key with no date, after a lost log

## The problem

The station took such a key as new, so the manual's own `curl` counted twice. The gateway doubted such keys for ever, so after one spare every new bare message was `unknown`. And both clients took notes that were empty for proof that a key was new, though the notes lie on the disk that died.

An earlier entry says that [no design can tell](bugs/submit-forgot-its-keys.md#what-stays) the repeat from a new key. That is true, and the station can still say that it cannot tell.

## The options

| Option | Verdict |
|---|---|
| Refuse every undated key from the first day | It breaks every program that only adds, for a fault that most rovers never have |
| A filter of the season's keys in the row | 16 bits are full after about 30 keys, and would take as much air as the rows' check |
| Refuse them while a rover recovers | Every restart is a recovery, and an old image looks like a sound disk |
| Refuse all of them for a day after any gap | Right, but a rover that only had totals, or an image that missed nothing, loses a day too |
| **The same, for the inputs that the row can have** | Chosen |

## The design

At a gap the log works out how much of each tally it has no keys for. The row's [makeup](totals-beside-additions.md#the-design) makes that a bound: with additions alone, no forgotten one is greater than the row less the log's own last row. A store that is put back beside a new log brings its keys, and so its tally counts as known.

An undated input within the bound is refused as `undated`, with the `resend` that a new key needs. One that came before the gap was found is dropped then, listed, and `unknown`. The guard ends after a day, which is how long keys are promised, or with the season, whose tally is then gone. The gateway's own doubt ends when the station's does.

A client may date a key only if its notes have outlived the log. They have if they hold a sending from within the **lapse**: after the log's last write before the loss, and no later than the row. Notes on the same disk, or in the same image, have none. Such a client sends the key bare, and the station decides.

## Wrong guesses

- **Notes that exist are whole.** An image puts them back along with the log.
- **A date is current or it is none.** A slow disk can carry a first sending across a run's start, and seeds 184 of `search --cells` and 26 of `--epochs --cells` then dropped dated inputs. The log now keeps the date, and holds it against the row that it finds.
- **A client that cannot vouch may as well wait before it sends a correction.** Nothing then tied the correction to its season, and a later process took it from the next. It now sends it with its date, which for a correction vouches for no key.
- **Such a client may note the key as it sends it.** An independent test repeated it after a second loss, and the note passed for the first sending's. Where the loss is evident, the note is now of a kind that vouches for nothing. We first had it say "at any time", and a sound correction then ended `unknown`.
- **The guard can end with the row's season.** Seeds 1541 and 1915 of the model carried an undated repeat into the next, since the gap was found only there.

## What it costs

- For a day after a lost log, a bare HTTP client must add a date to a new key.
- A bare repeat counts twice if it comes over a day after the loss, or in a later season.
- An undated input that a rover takes between the loss and its next commit can end `unknown`, though it was new.
- Readings are not guarded at the station, since none can count twice. A bare repeat of an old one sets the field back, as one with no key does.
- Notes that are lost by themselves and begun again pass for whole at a later loss of the log. Only a copy of the station's keys, as the gateway keeps, would show that.
- Notes with no sending from the lapse cannot vouch, though they are whole.
- One more line in the notes, and one sync, for each run in which a key is sent.

## Tests

`crates/search/tests/ledger/undated.rs`, `a_key_that_every_file_has_lost_counts_once` and `notes_that_have_outlived_a_log_vouch_for_a_new_key`.

## The fault test met that cost

One play in three of the fenced fault test broke promise 3. A rover had an old disk put back, and its client asked for the status in the tenth of a second before the clock came. With no date to give, it sent its key bare. The rover took it, found the gap at its next commit, and dropped it as `unknown`. Release 0.15.0 would have counted it.

The test's client now waits for a date there, as the cluster's load already did. That mends the client and not the station, so no fault test on real processes sends a bare key after a loss, and the cost above stands.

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

## The first design

At a gap the log works out how much of each tally it has no keys for. The row's [makeup](totals-beside-additions.md#the-design) makes that a bound: with additions alone, no forgotten one is greater than the row less the log's own last row. A store that is put back beside a new log brings its keys, and so its tally counts as known.

An undated input within the bound is refused as `undated`, with the `resend` that a new key needs. One that came before the gap was found is dropped then, listed, and `unknown`. The guard ends after a day, which is how long keys are promised, or with the season, whose tally is then gone. The gateway's own doubt ends when the station's does.

A client may date a key only if its notes have outlived the log. They have if they hold a sending from within the **lapse**: after the log's last write before the loss, and no later than the row. Notes on the same disk, or in the same image, have none. Such a client sends the key bare, and the station decides.

## Wrong guesses

- **Notes that exist are whole.** An image puts them back along with the log.
- **A date is current or it is none.** A slow disk can carry a first sending across a run's start, and seeds 184 of `search --cells` and 26 of `--epochs --cells` then dropped dated inputs. The log now keeps the date, and holds it against the row that it finds.
- **A client that cannot vouch may as well wait before it sends a correction.** Nothing then tied the correction to its season, and a later process took it from the next. It now sends it with its date, which for a correction vouches for no key.
- **Such a client may note the key as it sends it.** An independent test repeated it after a second loss, and the note passed for the first sending's. Where the loss is evident, the note is now of a kind that vouches for nothing. We first had it say "at any time", and a sound correction then ended `unknown`.
- **The guard can end with the row's season.** Seeds 1541 and 1915 of the model carried an undated repeat into the next, since the gap was found only there.

## The second design: know of the loss, and keep the keys

The first design had two faults that 0.15.0 lacked. It acknowledged a key between the loss and the next commit, and then dropped it. And it refused every new key for a day unless the client's notes had a sending from the lapse. One play in three of the fenced fault test met the first. Its client was then made to date its keys, which mended the test and not the station.

We asked what a station would need to be right both ways. Take two histories in which the disk is lost with its notes. In one, 100 was counted under key A, and in the other under key B. A then comes with no date. It must count in the second and not in the first, so something that outlives the disk must differ. To tell n keys from new ones, with one mistake in a hundred, takes about 7 n bits.

| Option | Verdict |
|---|---|
| A Bloom filter in the row's idle bits: 6 of the makeup's byte, and the top 16 of a small tally | It costs no air. With two bits a key it refuses 1% of new keys after one key, 13% after 5, 36% after 10 and 87% after 30. It would pass every case that we have, and help no rover that is in use. Worked out, not built |
| A count of corrections in the row | It widens every entry, and helps only a backup that lacks no correction |
| Refuse such a key after every restart, until the next commit | Right for images too. But a rover that wakes out of reach would take no plain input all day |
| Take keys that are further on than the log's last write for the sign of a backup | Built first. It misses a backup in an epoch's first run, and fires after two restarts in one run |
| **Record each write's run outside the log, and refuse while a loss is known** | Chosen. Alone, it took the set-up from `backup-outranks-a-new-log-after-a-wrong-clock`, which needs a new key taken after a wipe |
| With that, a digest of which keys the log had | Built, and replaced. It helps only a backup that lacks no key |
| **With that, a list of every key's digest** | Chosen |

The list is no third copy of the log. It has 16 bytes a key and is never synced, since it only ever lets the station say more. It outlives what an operator does to a damaged log, which is to put back a backup or move the files away, and it can be carried to a spare. It does not outlive the disk.

We first held only keys with no date against the list. An independent test then had a client vouch for a key that another had sent after its last visit, and it counted twice. The list now dates any sending that has no receipt of its own. The same test found two more faults. One checksum covered the whole list, so a power cut discarded it, and the log went on trusting the next, which lacked an earlier log's keys. Each key now has its own, and the log notes how long a list it relies on. And a correction that the list showed to be unsent got a later date, and so took from a later season. Only additions get one now.

A second test found four more. A trace named no rover, so a spare trusted another's, and a lost correction that came again with no date passed for one of today. The trace now names its fleet and id, and the list dates the correction. The other two were mended later: [a list that the log completed lacked its refusals](bugs/the-list-of-keys-lacked-refusals-and-readings.md), and [a tally from a row of 0.15.0 passed for one of totals](bugs/an-unknown-makeup-passed-for-totals.md).

A client's notes now also copy the checksums of the station's keys, once in each run in which they are used. So notes that were begun again, or put back, know which keys they lack. A sender by MQTT cannot list keys. Its notes vouch for nothing for a day, if they began after the gateway's first request.

## What it costs

- One write with no sync for each save of a rover, and a second if the save has a key.
- One request to the station for each run in which a client sends a key, and 9 bytes of notes for each key of the station's.
- From the loss of a whole disk to the next commit, a key with no date is `busy`. For a day after, it needs a date.
- Only the list guards readings. After the loss of a whole disk, a bare repeat of an old one sets the field back, as one with no key does.

## A third look at the whole disk

| Option | Verdict |
|---|---|
| Refuse undated keys for the rest of the season, or through the next | It shuts a bare sender out for months. An outside case also sends a new key 13 runs and one season after a replacement, and rightly wants it counted |
| **A key that was refused as `undated` stays so until it has a date** | Chosen. The likeliest repeat is from a program that tries until it is taken, and that counted twice as the day ended. It costs a record for each such key |
| **A folder that is put back knows that a later log may be gone** | Chosen. The station already noticed a copy, for its orders. So a folder that is put back from `cp` or `tar` now says `busy`, where it acknowledged and dropped. So does one whose files are restored into it with their old times, as by `rsync -a`. An image of blocks still looks sound, and so do files that are overwritten in place: going by their ctime took `chown` for a restore. We first did so for a copy beside its original too, which took the set-up from an outside case of clones |
| Notes record their file's inode, and so show that no restore has touched them | Not built. It helps only a client that has sent nothing since the backup, and an image of blocks keeps inodes |
| Each entry carries the digests of its new keys | Not built. It ends all three rows below, but a byte of every row [costs about 25 ms of air](a-row-with-a-wider-salt-and-a-check.md#the-cost), entries have one length, and relays would keep a season's keys of 800 rovers |

## What stays

Each of these is the pair of histories above, so each needs the keys to leave the disk.

| After | What happens | The other choice |
|---|---|---|
| The loss of a whole disk, or a spare with none of the old one's files | A sender with no notes from before must vouch for each new key, for a day | A repeat counts twice |
| The same, a day or a season later | A repeat with no date counts twice, unless it was refused in that time | No such sender is ever served again |
| An image of a disk's blocks | A key with no date from before the next commit is dropped, listed and `unknown` | Every restart refuses such keys |

## Tests

`crates/search/tests/ledger/undated.rs`, and in the station's `fates.rs`, `a_list_that_has_outlived_the_log_…`, `a_rover_that_knows_of_a_loss_…` and those on notes. The fault test sends every key with no date, and loses the list with half of its logs. It never loses the trace. With the trace put back too, the fault is the last row above, which its judge rightly fails.

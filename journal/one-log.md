# One log in the place of three sums

**The problem.** Release 0.7.0 listed 22 wrong answers, 13 of them about an input's fate. Four releases had each added a clue for one more history, and `storage/` had grown from
1,961 lines to 5,091. A row was a sum whose version was a time. Nothing said which inputs it held, so recovery merged the store's sum, the own entry's and the row's, a fate was rebuilt
from old outcomes, and a resend was a new input. A wrong `lost` was then a double count.

**The design** is the at-most-once rule of Liskov, Shrira and Wroclawski: keep recent requests, and refuse any other that is older than one bound. A model of one rover's id, with consensus
taken as given, had checked thirteen rules for it. [The manual](../docs/internals/recovery.md) has what was built. Other designs were costed on paper only:

| Option | Why not |
|---|---|
| A counter for each start, in the book | 48 bits a counter, so 4.8 kB for one restart of 800 rovers. A key under two counters still counts twice |
| Keys in the book | 0.9 MB a day at one input a rover a run |
| "Set my tally to N" | Moves the ledger to a client on the same disk, and fails with two clients |
| A new id for new hardware | A tally stays with its id. It exists already, as `--retire` |

## Where the code departs from the model, and why

| The model | The code | Reason |
|---|---|---|
| A stamp is (hardware, run), compared in that order | (epoch, run), and both parts must be no earlier | Hardware's number falls at a take-back, and a horizon that is ahead of it would refuse every input for good. An epoch never falls. Comparing both parts also keeps what returning hardware took after its replacement's last run, as 0.7.0 did and the model does not |
| One log record for each entry | One *stint* for each writer: a range of runs | An entry holds the inputs that are due by its run, so it needs no record. A rover that is away for a year has one stint |
| Pending inputs in memory | Totals in memory, and inputs on the disk | The core must fit in 256 KiB. A plain commit changes no total, and so reads nothing |
| A handover's note holds for good | It ends at the first claim that does not go on from the row | With both parts compared, an old log can bring later inputs in over a gap |
| A held input that comes again after `lost` takes the new since | It gets `busy` until the next commit | A mistaken `replaces` at a backup would count twice |
| A log whose row is older than its own has a gap | It stays as it is | The model never puts every store back |
| A backup drops what the row may have | It keeps as counted what it held in the row's own term | Otherwise each ordinary restore lists inputs that were counted |

**Every change of the log is a queued step, applied while a write is prepared.** The first sketch followed the row at the guard slot, as 0.7.0 did, with batches of inputs netted in memory. That needs one batch for each run of an absence,
rewritten at every save, and it must allow for a write in flight. With steps, the disk's thread has the store to itself: the cache of recent keys went, and so did the check that staged inputs still fit.
A write that lands and is told as failed is simply done again, so a replay rewrites every input that it reads.

## Claims that carry values

In 0.7.0 a restart cost a run, and with 7% of the rovers restarting only 92.5% of those that were up were counted. Now a claim says which rows its log has, and the drafter compares names only, never values.
The model names the log's last record, in about 29 bits. The code names rows by the last commit, which the entry has anyway: any row up to it, the owner's entries for so many runs after, this start's claims, and one earlier start's.
The usual claim takes 25 bits, and fits the room that 0.7.0 kept for lags and memos, so no entry and no run is longer.

**A wrong guess:** naming an earlier start's claims by salt, age and length seemed to fit too. The search found that 4% of the owed memberships were missed in the first calm run, some with tallies of 23 bits. Dropping the length and sending the salt
raw saved 6 bits. The book that the rover holds now picks which earlier start to name. Growing the entry was the other way, and would have lengthened every run for a case of two restarts with no commit between.

Birthmarks went: a first start claims like any other. Salts are still shortened in a fleet's first motion.

**What it costs.** Terms are never cut, so at the full width of 32 bits a motion for 800 rovers is 4,715 bytes, 7% over its room, where it was cut to 4,391. It then needs a whole fence to get through. With 10 and 20 bits
it is 2,515 and 3,515, against 2,557 and 3,557. A claim now waits for one save, as an entry does.

## Two inferences that stayed

A claimant does not know its term, so it marks a receipt with its salt, and the row forgets the salt at its next write. With marks alone, any input taken between a start and its first commit was `unknown` after a lost log, unless its client had asked in between.
Release 0.7.0 said `counted`, and its promise says so. Two rules keep that: a first start has term 0, and an acknowledgement with no mark belongs to the term that its first run lies in, on the same hardware. Both are proofs unless two copies of one folder run side by side,
which 0.7.0 left out too. Keeping salts in rows for 8 runs would close that for about 900 bytes a motion, by estimate, and only for those 8 runs.

## What the search and two outside checks found in the first build

| Fault | Cause | Cure |
|---|---|---|
| An input counted twice, in 30 of 600 seeds | A lookup by key found an *earlier* attempt, and rewrote the receipt back to it | An earlier attempt leaves a receipt alone |
| A false `counted` | Hardware that was replaced before run 0, and its replacement, both had term 0 | Only the first epoch's hardware has it |
| Counted twice by a client of 0.7.0's rules | A receipt with no number kept its "lacks" mark over a resend | Such a receipt gets none |
| `unknown` to a client that waited, in 9 of 400 seeds | An input that an unseen claim had counted got only the later term's mark | It gets the row's too |
| A store's inputs vanished on new hardware | Its blank log was the later of the two copies | A blank log ranks last |
| Counted twice after an operator's resend, on real processes | `lost` is true of one attempt, but lets a client send the *key* again, and the operator's resend is an attempt that no receipt knows of | Only the log that dropped an input calls it lost by a handover. `lost` takes the "lacks" marks off. A `replaces` is refused once the earlier hardware may have been back |
| A later attempt was called `lost` for an earlier one | Asked by first run and key, any older record answered | Only that run's own record does |
| Inputs with no key made keys expire | One window counted both | Each has its own |

The model has no operator, and its clients never resend late, so it could find none of the resend's faults. Giving a replacement the lost attempt's since would have cured the last of them with no new refusal, but every second loss of a log would then be `unknown`.

## The model's four limits, against 0.7.0

| Limit | 0.7.0 | Now |
|---|---|---|
| A bare key at a log that never had it | Counts twice once the store and `taken-keys` are lost | The same, once both copies of the log are |
| A clock that is ahead | An image from that time can count an input twice | The same |
| Two copies with one salt | 16 bits, or 15 for later hardware, in one run | 16 bits, in runs that both claim between two commits |
| A snapshot of memory | Unnoticed if it misses at most one run | Only if it misses none |

`storage/` and `account.rs` went from 5,659 lines to about 4,150, of which the log is 2,480. The converter of old formats is a crate of its own.

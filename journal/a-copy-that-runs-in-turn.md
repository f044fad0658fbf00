# A copy that runs in turn

[The book](the-book.md) has replaced terms in entries with claims.

## The problem

Station X is up but cut off, so it keeps entering and aborting runs. A copy X' starts from its folder, recovers,
takes +5 and is counted at 15. X' stops and the cut heals. X entered 10 and was counted, and nobody reported a clone.

We wrote that history and seven variants as tests, and all eight failed. One showed a second way to go wrong: a
recovering station moved its batches to ever later first runs, past the stamp of a copy that already held them.

## Options

Only the last was built. The others fell on paper.

| Rule | Falls on |
|---|---|
| Doubt yourself after two aborts | Every station that was cut off loses a run |
| Refuse a lower tally than the archive's | Readings go down, and X's own inputs can lift it past the copy's |
| Flag a stale entry, and keep ranking stamps by run | X's uncounted entries are later than the copy's counted one, in its own ledger and in any minority that was with it |
| A column for a start's identity, or for its run of recovery | Every row grows, in every run |
| A term: the run after the last that the station committed with its own entry in the table | It is the run itself in an ordinary row, and costs no bits there |

A term needs no disk, since every restart is followed by a recovery, which begins a new one.

## The rules

1. For each station, an archive keeps the least term that its saved tables allow: one past any run in which the
   station was flagged, and no less than any term that it has had as a member.
2. A member's entry with a lower term is replaced by the archived one, flagged, and no table with it gets a vote.
   The station sees an entry that it did not make, reports a clone and recovers.
3. Stamps rank by term, then by run.
4. A recovering station reports a clone if the vouched stamp is from a run in which it was flagged, or if that
   stamp's term began while its own last term was still going on.
5. Merged batches keep their earliest first run. So a batch outlives an anchor only if all its inputs have a later
   first run than the stamp, and no entry holds such an input, whichever copy made it.

## Why it is safe

Call the time from one recovery of a process to its next doubt a *life*, born in the run of that recovery. Assume
that no two lives are born in one run, and that two quorums share a good disk.

**A later birth ends an older life's counting.** The table of the birth, run b, is decided with the station flagged,
so a quorum has a least term of b + 1. The older life's term is at most b. To move on it must commit its own entry
in run b or later. Run b has the flagged one, and each later quorum has a voter that refuses.

**The last counted entry outranks all that might lack its inputs.** Let life L be the last to be counted, in run c.
No life was born between L's birth and c, or L would not have been counted. Older lives have terms up to L's birth,
and L's are past it. L's own earlier entries rank lower, and its later ones hold the same inputs. A life born after c
took an entry that a quorum approved, so one that ranks no lower than the counted one, and by induction holds its inputs.

**With no copy, nothing changes.** One station's terms never fall, and a sound station's term is past every run in
which it was flagged. So rule 2 never fires, and term-then-run is the order by run. A term that follows another
begins after that one's last entry, so rule 4 never fires either. The search fails a seed on any report of a clone.

**Upgrades.** A stamp of format 1 or 2 gets its run as its term. Those keep their order, and an upgrade is a restart,
so every later term is past them. In a scratch program, 1,000 fleets of six ran the old core under cuts and restarts,
and went on from the same bytes on the new. All 40,405 inputs were counted once, and no clone was reported.

## What it costs

A mark is still one 32-bit number. It is 0 for an ordinary row and 3 for a station that entered the run before its
restart, as it was. An older flagged stamp takes up to two bits more. One whose own term lagged takes about twice
the bits of its term's age.

A member that aborted the last run, or was left out of it, has a mark of about two bits more than its lag. If the whole
fleet has aborted, every row has one, and each abort would make the next run slower. So when most of a table has one mark
other than 0, a list gives that mark once and XORs the rows' marks with it. Other lists are as they were, bit for bit.

We forced such marks on every row of the `laps` example, with 800 stations and 2,176 laps. These are the median laps to a
decision, over 10 runs, all of which committed:

| Runs that the whole fleet has aborted | Mark written | Basin | Canyon | Ladder |
|---|---|---|---|---|
| 0, and the same before terms | | 248 | 760 | 1,456 |
| 1 | In each row | 280 | 816 | 1,488 |
| 1 | Once | 248 | 744 | 1,440 |
| 100 | In each row | 400 | 968 | 1,560 |
| 100 | Once | 264 | 752 | 1,456 |
| 5,000 | In each row | 432 | 1,144 | 1,656 |
| 5,000 | Once | 272 | 808 | 1,440 |

On 120 ladders with 5% faults:

| Runs aborted | Mark written | Median laps | Stations that commit |
|---|---|---|---|
| 0 | | 1,488 | 100% |
| 100 | In each row | 1,704 | 98.78% |
| 100 | Once | 1,528 | 99.76% |

Parities still code every bit of the mark. A fleet whose lags differ, so that no mark has a majority, pays in each row.

## Wrong guesses

**That a reported clone already made a fate `unknown`.** A later recovery finds the mesh's stamp before the input's
first run, and would call a dropped input counted. The doubt now lasts until the fate is told.

**That a stamp equal to an input's first run settles it.** The seeded histories found X stopping just as its copy
recovered. The copy's first entry then looks like X's own next one, after a rollback. If the mesh's entry differs from
the disk's, the disk's unsettled inputs are now `unknown`. In 2,000 seeds of the search that made 6,559 fates unknown in place
of 6,363, all on disks that were lost.

**That two numbers would always fit one mark.** A term more than 50,000 runs old is forgotten, in archives, ledgers and
rows alike, and its stamp ranks by run. With no copy that is the same order.

**That a restarted station can tell no more than its last entry shows.** In four of the 84 plays with real processes,
X entered run e, aborted it and was restarted, and its copy was counted in e + 1. Nobody raised an alarm. We first widened the
exception in the promises, and the check's rule was loosened to match. A second model's review showed that the old rule was
right: a term of e + 1 needs a commit of e, so that disk is no rollback.

Reading the stored outcome of e would have needed no new field, but an abort there proves nothing. A start from a backup
that was taken in the middle of e saves one, and so does a decided run whose algorithm failed. The ledger now has one
bit, set by the process that entered the run and saw it end in the same term. It is dropped with the term after 50,000 runs.
One run further on, the disk is exactly what a rollback leaves, and no rule on the station can do better.

## What is left

- Two copies that recover in the same run, or start from a folder that has never run, have the same term. They are
  reported once both are heard with different inputs, or once a table with a later term of one has been saved. If one
  is counted, but stops or is cut off before that, the other can displace its inputs unreported. A copy of a running
  process's memory is such a case too.
- If X stays cut off for more than 50,000 runs, the copy is reported, but X's entry may win.
- A copy is not reported if X's disk shows nothing that a rollback would not: X was stopped or paused from before the
  copy's first entry, or it was recovering all along, took no input, and restarted again. The copy's tally is kept.
- If X starts in the middle of a run that counts its copy, it may call an input with that first run counted. And
  either copy may misreport an input that the other acknowledged.

## Which defences are needed

For 0.1.3 we took out each defence in turn, and ran the histories with copies.

| Taken out | What failed |
|---|---|
| The least term after a flagged entry | The seeded histories |
| The least term of a member | Copies that recover in one run |
| Hearing a foreign entry under one's own id | Nine tests |
| A counted entry that the ledger shows to be foreign | A restart into the copy's run |
| A vouched entry from after the restart | An original that recovers throughout |
| A term that began during one's own | Several, all with a restarted original |
| The bit that says a term went on | A copy whose term follows an aborted run |
| A stamp from while one was flagged | An input that both copies hold, and the seeded histories |
| `unknown` after a clone is heard | Several, and the seeded histories |
| Recovering on a first start after runs have begun | Two tests of the daemon |
| Recovering after sleeping through two runs | Nothing. Terms fence out a copy, but not a snapshot of the machine, which has the same term. That now has a test, and the defence stays |
| Recovering after sleeping through one run and aborting the next | Nothing. It went, and such a station is a member a run sooner |

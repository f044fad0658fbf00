# A second witness

## The problem

`cluster` writes the record and `check` judges it, and both were written beside the protocol. If they share
a misreading, both pass. Neither had met a real power cut, a full disk or a second machine. So the load
generator and checker in `faults/` were written from the docs and the OpenAPI description, in another
language. `check`'s source was read too, for its record format and its reading of an input at risk: the two
share no code, but they do share that reading. The figures are in docs/fault-tests.md.

## Choices

**Sums or tallies.** A sum over 1,000 rovers, with a few hundred inputs that may or may not count, allows
nearly any value: only 232 of 380 sums had one allowed value. Each report also has the station's own tally as
the run counted it, which `cluster` does not record. Restarting every station after the test and asking for
its reports took about a second for 100, gave 217,343 tallies to compare one by one, and tests "kept after a
restart" on the way.

**One controller or none.** A controller would need a way to run commands on every machine, and a partition
would cut it off too. Each machine logs to its own file with the time of day, and the channel's machine logs
the radio's clock every 20 ms. The price is skew: the earliest outcome seemed to come 21 ms before its
deadline, so the check allows 0.1 s. On one machine `cluster` checks this by the radio's clock itself.

**The client loses power too.** It runs on the station's machine, so it logs each offer before sending, and
after a restart sends the open one again under its key. 13 acknowledgements came back as repeats.

## What it found

No wrong result, and no loss that the promises forbid.

| Finding | What came of it |
|---|---|
| A station that wakes from a pause names a first run that has already begun: 5 of 1,891 inputs in the first rehearsal. One that is cut off from its channel does so for up to 15 s | Counting stays exact, and a station cannot know of a start that it has not heard. The promise's reading now says "by the station's clock". `check` had assumed otherwise for unanswered inputs |
| The fate of a key that was never sent was `counted` | It is now `unknown` |
| Just after a rollback, an input that had been `counted` was `waiting`, with no hint why | The answer now says that the station is recovering |
| `check` broke promise 1 on both eight-machine records, 57 times each. Every one was a `pending` from a station whose disk was full at that moment, which the promise allows | A false alarm: `check` knew when faults began and ended, but not that one was still on. No earlier test had a disk fault that lasted several runs |

## Where the tests were wrong

Each was judged again on the same record, not played again.

- The first rule for `first_run` demanded a run after the channel's current one. It now excuses a station
  under a fault, or in a run's first tenth, and no other.
- A pause inside a partition ended both in the checker's books: 14 false alarms at one station.
- The control "a sum too high by 1" was missed on a 1,000-station record. It falsified the last run, where
  an unanswered input of 1 made that sum legal. It now takes the first. That miss is the case for comparing
  tallies.
- The first power-cut control turned `fsync` off altogether. The stores came back without their headers and
  the stations refused to start, which showed that the cut was real but gave the checkers nothing to catch.
  With `fsync` on for the first 3 s, the stores came back old, and both checkers failed them.

## A wrong guess

A full disk was expected to refuse every input. It flaps: the store reuses its own pages, so many writes
succeed, and the log alternates between "cannot save" and "works again" within a second. That is a harder
test than a steady failure, and no acknowledged input was lost in it.

## The repeat

The whole check was played again at `4568a40`, with the same seeds, faults and limits. It failed in one fleet
of 14. Station 0 of a basin took 6,975 inputs, and called 241 of them `unknown` on a disk that it had kept.
All had come just after a restart, and more than 4,096 keys ago. The load is per second of wall time, and
these fleets ran for longer, so each took about 1.6 times as many inputs as before: the seed does not fix
the load. The first guess was that the station could say `counted` when its disk did not prove old. It
cannot: a disk rolled back to just what the mesh holds looks the same, and only the key tells them apart.
The core changed meanwhile, so everything was played once more at `ad18913`. The same station failed, 70
times, and the other 13 fleets passed again.

A recovery now keeps the keys that its fates rest on, and the check was played a third time, at `adbd08c`. The
basin passed, but that proved nothing: it ran faster, and the station forgot no key that mattered. On a slower
machine it took 7,763 inputs, and called all 279 such keys `counted`. This time a canyon missed progress
instead. Its 183 aborts all lay on one side of a spot where four rovers were down for part of that run.
The fix changes no frame, so this is probably an older weakness that a different timing found. It was not played
again, and it is open.

The three changes made to the checkers after a failure were each tried against the code before them.

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| Overlapping faults | Yes. All 14 alarms fall in a run in which the station was cut off | Yes, but it crashed on all 12 records from `cluster`, which heals a crash twice when a pause puts off the restart. It had been tried only on merged records. Now mended; the checker from before it gives the same 12 verdicts |
| The falsified sum | Yes. The old control is missed on 2 of 3 new records | The new one is caught on all 3, and `verify` is unchanged |
| Open faults in `check` | Yes. Its 114 alarms all came during a disk fault | No fault stays open in those records, and a late outcome planted after a heal is caught |

Hiding was repeated too, with sizes and seeds fixed beforehand. Real processes on the real clock, 200
stations and 1,568 runs of each mesh, scored 50.5% (at most 52.3) against another canyon and 49.5% (51.3)
against a split one. `aloha` was caught both times, at 100% and 69%. Two simulated planned canyons scored
51.5% (53.0) at 200 stations and 50.6% (52.2) at 800.

## After seams and the new vote

The same 14 fleets were played at `dae7e0f`, with 22 new ones on new seeds. The 14 were struck just as before and owed
the same commits on one machine, 107,889 and 44,293. This time they made them all, the canyon that had missed included.
That canyon had also passed twice before the fix, so its pass says little. The better evidence is four fleets with a
cut that heals in every run: all 92,546 commits.

**Three promises had no judge.** Both checkers read a fate's first word and nothing else, so a station could have
listed any runs in `excluded_from`, or none. Nothing read `disk_was_old`, and nothing asked that a restarted station
sit out a run. `faults/notices.py` judges these now, with seven controls. The stations passed.

**The new fleets found what the old could not.** The old test had no ladder, and only two cuts in 25 runs. Ladders made
97.8% of their commits, as simulation had foretold, but the mean hides the spread: from 89.2% to 100% a fleet, since one
bad run costs up to 673 commits. The planned canyon's miss was not foretold. Three of the five misses were tried
in `simulate`, with the recorded faults written out as a `faults.csv`, and their worst runs failed again. So they are
the protocol's, and not the machines'. On the same three, 0.1.0 did as badly in the planned canyon (92.8% over the runs
replayed), worse on one ladder (76.7% against 86.2%) and better on the other (99.8% against 93.3%). With its cuts alone
the planned canyon commits that run, but leaves out 55 steady rovers.

**A thin test looked like a pass.** The first upgrade by halves passed, with 16 commits in 17 runs, which is too many for
a fleet that had no quorum for 45 s. A stopped station holds the virtual clock, and with a fault a minute at each of
96 stations the whole mixed phase fell inside one run. The upgrades and two floods were played again on other seeds
with a tenth of the faults, and then 11 runs of 46 had no commit. Both sets are in the figures.

**The new check raised one false alarm.** A station seemed to call its disk sound after a wipe. The driver logs a wipe,
kills the station, waits, and only then removes the store, and its machine had lost power during the wait. The station
still told 14 commits from before, which no empty store could. The rule now passes over a wipe after which the station
tells an earlier commit, and the same record was judged again. With every `disk_was_old` in it set to false, the rule
still catches the four real wipes that it can judge. The counts of wipes and rollbacks on several machines may include
a few more that never happened.

**Floods.** 2.5 million inputs in five fleets, 155,000 of them without a key, and no `unknown` from a station that
kept its disk. A flood must settle each batch of 16 before the next: a client that repeats an input after 4,096 others
is outside the promise, and would be counted twice.

## After the larger side was made to win

All 36 fleets were played once more at `38ad4c2`, with the same seeds. Promises 1 to 3 held. The expectation was
that ladders would be better but not cured. They were worse.

| Commits made | `dae7e0f` | `38ad4c2` |
|---|---|---|
| Planned canyon with a cut in each run | 96.9% (memberships 97.0%) | 100% (all but one) |
| Ladder 731205 | 100% | 99.9% |
| Ladder 731305 | 99.9% | 93.6% |
| Ladder 731206 | 98.6% | 97.9% |
| Ladder 731306 | 96.6% | 91.7% |
| Ladder 731207 | 89.2% | 100% |
| Ladder 731307 | 98.9% | 96.6% |
| All six ladders | 97.8% (memberships 99.3%) | 96.2% (98.1%) |
| Ladder runs that fell short, and those in which none committed | 15, 1 | 14, 4 |

One play of a fleet says little, since one run can cost it 3% or more. So the recorded faults of five ladders were
put to both builds in `simulate`, with seeds 1 to 8. These are no fair sample: each is here because a build missed on it.

| Faults of | `dae7e0f` | `38ad4c2` | Plays of 8 that missed 99% |
|---|---|---|---|
| 731207 | 90.0% | 99.6% | 8, then 1 |
| 731307 | 99.3% | 99.8% | 1, then 0 |
| 731206 | 97.7% | 97.7% | 6, then 4 |
| 731305 | 99.0% | 97.3% | 3, then 7 |
| 731306 | 97.8% | 96.1% | 6, then 8 |
| All five | 97.4% | 97.9% | 24, then 20 of 40 |

The fix cured the planned canyon and the worst ladder, both of which were known when it was made, and made two other
ladders worse. On ladders it moved the misses more than it shrank them. This is open.

**The mended wipe rule was a little too kind.** Its alarm had been false: the machine lost power 6 s into that wipe.
But the rule then excused any wiped station that told an earlier commit, power cut or not, so it took the word of the
station that it was judging. A planted case passed it, and the rule before it caught that case. It now also needs a crash
during the wipe, and that case is the 21st control. All 36 records get the same verdicts from both rules.

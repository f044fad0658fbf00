# Tests that changed in 0.16.0

When a fault test fails, the system must change, and a test that is wrong must be replaced by one as strict. So a second reader, a model, which wrote none of the changes, read every change since 0.15.0 (c12804f3) to an existing test, judge, workload, planted bug or promise, up to b2a1eacd. It built and played nothing. A pattern search showed that each planted bug still names code that exists, but not that it is caught.

## The changes

| Change | Verdict |
|---|---|
| Nine `known_issue_` tests in Rust and two in Python became plain tests | Stricter, but for garbled rows (below). The two on salts keep equal seeds as their control |
| Rovers' orders after a lost store, records with a lost copy, an undone run beside other rovers, and recoveries by marks | Stricter |
| `search --disks`, and the voting model's backups of any age and deaths between two syncs | Stricter |
| The chain and voting models' controls, and seven planted bugs | Rightly replaced: they broke rules that are deleted or changed. No planted bug now covers `given.rs`, whose test stays |
| Tests that mean an image put the mark back too, and those that mean a blank disk remove it | As strict |
| The test of the note of epochs that came in time, and that of salts which were cut | Rightly deleted with their mechanisms. The control `EntriesAreForgotten` plays the first one's history |
| A relay that cannot write `own-entry` votes | Rightly replaced: the mark has that job. The test first dropped the case, and now asserts the vote and the alarm |
| Two cases of the voting model had no rover, so a new excuse for idle runs covered them whole | Mended: each has a rover. One has two runs for three, and a deep twin with three |
| The clients of the searches, players and fault tests date a new key after a lost log | Rightly replaced: a bare key is now refused. No judge changed for it. The fault test has since gone back to bare keys, and dates one only after a refusal |
| Totals name a revision, `unconfirmed` became the station's answer, and a covered correction is no longer `busy` | Rightly replaced. Each asserts the sum |
| The model of a tally began no season beside an open correction, after seed 116 failed | Mended: the workload is back, and the judge allows just that correction |
| Thefts on a held clock have `--no-wait`, and a spare's theft has `--joined` | As strict: the default has changed. The season's crew also sees a listed theft through |
| An announcement no longer shrinks once all have followed a move, and a repeat no longer guesses | Rightly replaced: they pinned a leak and a bug |
| An announcement beside urgent orders is judged by which of 26 lengths arrive, not by the rover's slots | Rightly replaced: the rover's own orders now use other slots. The check of its bytes was dropped, and is back |
| Junk rows are resealed so that they open | Rightly replaced. Raw junk was dropped, and is back for the length |
| A polygon's cliff is a sixth shorter | Rightly replaced: the old one relied on a bug, and must now be refused |
| Either copy of a new folder may be the one that is counted, and a battery at 104% is full | Rightly replaced |
| The judge of orders lets `delivered` name a run whose result lacks the order, if its one addressee had received it | Rightly replaced: urgent orders arrive so. The excuse first covered any order, and now only those. The receipt must be of that order and in time, with four controls |
| The console's test ignored every 422 | Mended: only for its two overlong orders, with a control |
| The known issues' harness takes a failed set-up on the real clock for a bug that has not shown | Only new cases use that clock. They can rot unnoticed |
| The judge of progress excused the first run of a fence that had lost every store, after seeds 33 and 40 failed | Mended: [the bug is fixed](bugs/an-older-snapshot-took-the-cell.md), and the judge and the promise owe that run again |
| Pinned frames, digests, widths and lists of files | As strict |

## Still weaker

| What | Was | Is | Why |
|---|---|---|---|
| Progress after lost disks | Every voter was enough, unless most relays had lost both files | Every rover too, while the voters with marks are no quorum | The old rule undid runs |
| `follows`, and the voting model | No committed run is passed over | Idle runs may be. The model excuses them wherever a loss is allowed, even before one | [The mark](a-voter-s-mark.md) names no idle run |
| The voting model's cases about disks | Three excused no `CommitShowsRovers`, and had no rover. Those that lose every disk had three runs | They excuse it. Those have two runs, and one deep case has three | A recovery can need a rover |
| Air for 800 rovers | 0.95 s, 0.75 s on 11 colours, 65 s on LoRa, and a deadline of 4.3 s | 1.2, 0.97, 74 and 4.7 s, and more with retries | [The cost of wider salts and checks](a-row-with-a-wider-salt-and-a-check.md#the-cost) |
| Other limits | Two runs to count a cramped fleet, and 10 bytes a restart | Three runs, and 12 bytes | The same |
| Junk in a row | Every proposal opened | A failed check stops results until that rover enters or the season ends | It gave a wrong tally. Short rows can still be garbled, and so can an absent rover's in a season that began on 0.15.0 |
| Fates | | One more cause of `unknown`, now only after an image of a whole disk, and one more lost correction: one that is acknowledged just after its season's end | The first counted twice. The second was refused as `busy` |
| Inputs that are taken | A total was always safe to send, and so was a bare correction by MQTT | Either can be refused | They gave wrong sums |
| Orders and records | A withdrawn order stayed so, and records came once | An urgent one can come back from an old disk, and a record can come twice in four ways | Urgent orders were lost. The old word on records was false |
| Two machines with one board serial, two addresses and no disk serial | Told apart | Taken for one | [Addresses locked sound relays out](what-names-a-machine.md) |
| Hiding a change | Posts noticed nothing before its first run | They do if the root's card hangs and one change displaces another | Such a relay held up a theft |
| The firmware's bench | It recalled the last 33 results | Only those that fit 24 KiB | Long results filled the flash |
| A withdrawal that an early log only marked | Tested as `withdrawn` | Tested as `unknown` | The outbox is no longer asked there |
| The table of what commits, in `docs/air-time.md` | 24 to 72 runs a row, for 800 rovers | 2 to 24, and the row with branches is gone | It was measured again on fewer runs. Two rows fell below 99%, and the better figure for floods rests on 12 runs |

## The later changes

A second reader, a model which wrote none of them, read the changes from 02d0a3a1 to 7983c2fb in the same way. It built and played nothing. These were weaker:

| What | How and why | Now |
|---|---|---|
| The promise of progress, and the model of commands | A quorum may stall if it needs a relay whose theft has been named. [A deferred theft went on counting the thief](how-long-a-change-may-be-deferred.md) | Still weaker. The model checks a replacement with no such excuse, over four runs too |
| The fault test's lost disks | They keep `identity/log-trace`, so each loss is noticed at the start. With the trace put back too, [a known issue](keys-with-no-date.md#what-stays) fails the judge | Still weaker: no random fault on real processes plays an image of a whole disk |
| `a_long_turnaround_costs_no_members_…` | It asked for 99% of the rovers that are up, and then only for those with a cell, since the new fence missed that share | Mended, and the reader accepted it. Every rover with a cell must count, and so must 99% of those that are up, over three runs where it was one |
| The judge of progress in a new season | It excused a rover for inputs that it took later, even one that had committed the old season's last run as a member | Mended, with a test |
| The floods of `gaps.rs` | Three tests skipped every flood that parts the fence, and two of them had passed without that | Mended. Two skip none, and the third owes each rover of a side that has a quorum |
| Results that no rover had read | Two tests passed if any one rover could tell the result, where each had to | Mended |
| The leak of a root whose card hangs | Its case was deleted for a test whose card is erased, and the leak that is left had no test | Mended: a case holds the syncs, and its control is the fixed leak |

The limits for 800 rovers only follow recorded costs: 0.98 s of air for 0.97 ([the beacon](a-beacon-that-is-passed-on.md#cost-and-what-is-left)), and with [retries](a-second-attempt-with-its-own-acceptors.md) 2.2, 45 and 180 s for 1.4, 30 and 112, and a deadline of 5.0 s for 4.7. The rest are stricter or as strict, among them the test of memory that begins 300 runs later, the twins' six more runs, the audit's 24 pairs for 12, and `search --disks`, which keeps a holder of each run that a quorum has marked.

No second reader has seen the changes after that. The test of a relay that misses the roll call now plays it twice: one that stays asleep must be named as down, and one that wakes and enters must not, as [its entry is proof](bugs/lost-rows-named-live-relays.md). The set-ups or edits of five planted bugs, which the new order of phases had left uncaught, were adapted to it. The test of a parked rover's vote [holds its clock earlier](bugs/a-test-waited-too-late-for-a-save.md).

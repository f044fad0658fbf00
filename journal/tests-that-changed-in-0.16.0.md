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
| The clients of the searches, players and fault tests date a new key after a lost log | Rightly replaced: a bare key is now refused. No judge changed for it. Bare keys have tests of their own, but none under random faults on real processes |
| Totals name a revision, `unconfirmed` became the station's answer, and a covered correction is no longer `busy` | Rightly replaced. Each asserts the sum |
| The model of a tally began no season beside an open correction, after seed 116 failed | Mended: the workload is back, and the judge allows just that correction |
| Thefts on a held clock have `--no-wait`, and a spare's theft has `--joined` | As strict: the default has changed. The season's crew also sees a listed theft through |
| An announcement no longer shrinks once all have followed a move, and a repeat no longer guesses | Rightly replaced: they pinned a leak and a bug |
| An announcement beside urgent orders is judged by which of 26 lengths arrive, not by the rover's slots | Rightly replaced: the rover's own orders now use other slots. The check of its bytes was dropped, and is back |
| Junk rows are resealed so that they open | Rightly replaced. Raw junk was dropped, and is back for the length |
| A polygon's cliff is a sixth shorter | Rightly replaced: the old one relied on a bug, and must now be refused |
| Either copy of a new folder may be the one that is counted, and a battery at 104% is full | Rightly replaced |
| The judge of orders lets `delivered` name a run whose result lacks the order, if its one addressee had received it | Rightly replaced: urgent orders arrive so. The excuse first covered any order, and now only those, with a test |
| The console's test ignored every 422 | Mended: only in the step that causes one |
| The known issues' harness takes a failed set-up on the real clock for a bug that has not shown | Only new cases use that clock. They can rot unnoticed |
| Pinned frames, digests, widths and lists of files | As strict |

## Still weaker

| What | Was | Is | Why |
|---|---|---|---|
| The judge of progress, `FenceVotes::fetched_in` | A fence that had lost every store was owed its first run with all stations there | After a gap, that run is excused, and the promise allows two | Seeds 33 and 40 of `small_fences_keep_it_all` failed, and the judge gave way. The second run is owed |
| Progress after lost disks | Every voter was enough, unless most relays had lost both files | Every rover too, while the voters with marks are no quorum | The old rule undid runs |
| `follows`, and the voting model | No committed run is passed over | Idle runs may be. The model excuses them wherever a loss is allowed, even before one | [The mark](a-voter-s-mark.md) names no idle run |
| The voting model's cases about disks | Three excused no `CommitShowsRovers`, and had no rover. Those that lose every disk had three runs | They excuse it. Those have two runs, and one deep case has three | A recovery can need a rover |
| Air for 800 rovers | 0.95 s, 0.75 s on 11 colours, 65 s on LoRa, and a deadline of 4.3 s | 1.2, 0.97, 74 and 4.7 s, and more with retries | [The cost of wider salts and checks](a-row-with-a-wider-salt-and-a-check.md#the-cost) |
| Other limits | Two runs to count a cramped fleet, and 10 bytes a restart | Three runs, and 12 bytes | The same |
| Junk in a row | Every proposal opened | A failed check stops results until that rover enters or the season ends | It gave a wrong tally. An absent rover's row and short rows can still be garbled, as known issues |
| Fates | | One more cause of `unknown`, and one more lost correction: one that is acknowledged just after its season's end | The first counted twice. The second was refused as `busy` |
| Inputs that are taken | A total was always safe to send, and so was a bare correction by MQTT | Either can be refused | They gave wrong sums |
| Orders and records | A withdrawn order stayed so, and records came once | An urgent one can come back from an old disk, and a record can come twice in four ways | Urgent orders were lost. The old word on records was false |
| Two machines with one board serial, two addresses and no disk serial | Told apart | Taken for one | [Addresses locked sound relays out](what-names-a-machine.md) |
| Hiding a change | Posts noticed nothing before its first run | They do if a relay near the middle cannot take it up | Such a relay held up a theft |
| The firmware's bench | It recalled the last 33 results | Only those that fit 24 KiB | Long results filled the flash |
| A withdrawal that an early log only marked | Tested as `withdrawn` | Tested as `unknown` | The outbox is no longer asked there |
| The table of what commits, in `docs/air-time.md` | 24 to 72 runs a row, for 800 rovers | 2 to 24, and the row with branches is gone | It was measured again on fewer runs. Two rows fell below 99%, and the better figure for floods rests on 12 runs |

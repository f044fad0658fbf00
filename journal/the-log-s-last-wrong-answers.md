# The log's last wrong answers

**The problem.** [The log](one-log.md) took the list of wrong answers from 22 rows to 7. Four of their seeds had not been traced, and two rows had no test. A seed is a poor test of a known issue, since any change to the core
moves it. Each is now a scripted history in `crates/search/tests/ledger`.

## Fixed

None of these adds a field to a record, a receipt or a frame. Each test was seen to fail without its fix.

| Wrong answer | Cause | Cure | Cost |
|---|---|---|---|
| Counted twice: sent to a spare with `replaces`, and then resumed from the lost receipt at the machine in service | The replacement's since had the spare's epoch, which no row of the earlier hardware covers | A claimant whose row is of an earlier epoch answers `busy` to `replaces` | Such a resend waits for one commit |
| `lost`, by first run and key, of a key that the replacement had counted | The lookup made up a receipt that said "sent once", which only a client can know | It no longer says so | Returned hardware answers `unknown` where there is no receipt |
| Inputs left a folder unlisted, when its store and its `own-entry` held two logs | A start took one log whole | It lists as dropped what only the other has | A second record for each such input, which leads from its number |
| `counted`, of part of a converted sum that a gap had dropped | A place with no record was taken for held | It has the state of the sum that stands for it | A walk through the sessions, for such places only |
| A correction took from the next season. This was new, in 2 of 10,000 seeds | Stale hardware had taken it again, and the new receipt's first run dated it | Its since dates it, and a reading too | None known |
| `unknown` to a waiting client, after two lost logs in one recovery | A start gave no mark until its first reading of the clock was saved, by which time the client was waiting for the deadline | A fresh start marks at once | None |

The last was taken for a limit of the design, and the search excused it. But the search's waiting client asked only at outcomes, where a real one asks whenever it connects. With that mended and the excuse gone, 7 of 1,500 seeds
failed, and 2 after the fix. The one of those that we traced was an input whose first sending had no answer, which the promise has always left out. With that excused, none of 4,000 failed. A second reader then narrowed the excuse to two lost logs, and none of 1,200 did.

## Tried, and wrong

- **Holding the other log's inputs, in place of listing them,** was rejected on paper. The log that is taken may have called them `lost`, and their clients have then sent them again.
- **Listing them as they were** left 9 clients of 10,000 seeds waiting for good. The log that loses is often one from a clock that ran ahead, so its inputs were due in run 908. They now count as sent at any time.
- **Two seeds were the judge's fault.** It dated a season from its epoch, and the book dates it from its first commit. A lost log can name no run before that.

## Two limits

In each, two histories leave the station the same log and the client the same question. The promises fix the answer in the first, so it is false in the second. `limits.rs` plays all four.

| The promise | Its twin | To tell them apart |
|---|---|---|
| An input that a start took before its first commit is `counted` after a lost log | A copy took it, while that start claimed the row | Every row would keep its owner's salt: 1,600 bytes in each motion of 800 rovers |
| An input that a backup lacks is `lost`, by first run and key | A spare took it, of an epoch that the fleet has not heard of | The question needs an epoch, as a receipt has |

Answering `unknown` to both twins would end the false answers, and take a true one from every fleet that has no copy and no spare. Release 0.7.0 made the same choice.

One refusal also stays. A lost input's resend is `superseded` once the id has changed hands again, since the hardware that came back may have sent it, and only that log knows. Release 0.7.0 took it, and could count it twice.

## The limits, read once more

A later reading looked for a witness that each limit had overlooked, as the broker turned out to be [for a gateway's keys](bugs/a-key-outlived-its-sender.md). That narrowed "a key alone", and nothing else. The two limits above are choices, and not impossible: `unknown` for both twins would end each, at the price of a promised answer in every ordinary fleet.

`search --machines --stations 4 --runs 16` failed seed 812 of 1,000, as on 0.9.0: a waiting client was told `unknown`. It is a third pair. A backup had brought the input back and dropped it, had written the row, and was lost in that run. A log gives a dropped input no mark, since an operator may send it again in the same term, and the row would then have it. So `unknown` is true, but the promises' list lacked the case. A new claim at each such resend would keep a mark true. It was not built, since a claimant refuses corrections and readings, so the first resend would hold up the others. `limits.rs` plays both histories.

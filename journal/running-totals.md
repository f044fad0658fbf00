# A tally's writer sends its running total

## The problem

An addition counts once only if something remembers its key. Five fates stayed `unknown` for that reason, and a bare key counted twice after a lost log.
Receipts, dates, notes and the watermark take about 8,000 lines, and each round of tests found another history that they missed. The brief's rover has one tally, and as a rule one program that counts.

## The options

| Option | Verdict |
|---|---|
| A total that replaces the tally, as a reading does | A late message would lower it. Ordering needs a sequence number, which goes with the log unless the row has it |
| One count for the rover's whole life, less what closed seasons counted | The writer would need no seasons. But the offset must outlive both logs, so each row would grow by 32 bits on the air |
| The client reads the tally and adds the difference | Two sendings that cross add it twice |
| The greatest total in the log's head, with no record | Its place among corrections is lost in a replay, and a start that takes the other copy of the log drops it silently |
| **The tally becomes the greater of the two, within a season that the sender names** | Chosen. The maximum is idempotent and commutes, and the row already has all that it needs |

## What follows from it

- **Its fate is a comparison.** A total is counted once the row has that much. So it has a request of its own, with no receipt. Under `POST /v1/inputs` it would have inherited `lost` and `unknown`.
- **A gap drops it as it drops an addition.** We first kept it, since it cannot count twice. An independent test by a model then put back an image that held a wrong total, and undid a counted correction. Only its writer may repeat a total. Unlike an addition's, that repeat is always taken, and ends the alarm.
- **The season defaults to 0, and never to the station's.** Otherwise a message from last season would count again in this one.
- **A total of a closed season is always refused,** even one that the season counted. We first meant to answer `counted` there. A writer that resets its count and forgets `season` would then hear `counted` for days while nothing was.
- **Nothing is carried into the next season.** An uncounted addition is carried. For a total, the carried rest would swallow the writer's first new totals. The station lists the greatest such total, and the refusal says what the season counted.
- **From a season's last run until the next one's first commit, a greater total gets `busy`.** The epoch may yet be cancelled. And our first version refused as soon as it began, when it could not yet say what the season had counted, so a steady writer lost its last samples.

## What it costs

A total cannot lower a tally. A correction does, and a late repeat of the wrong total undoes that. A total includes any additions, so a writer that changes over must start from the tally: the station cannot tell whether it has. Each sending is one record, as an addition is. Nothing on the air changes.

## Tests

`crates/search/tests/ledger/totals.rs` plays 60 seeded histories of 40 steps, with wipes, images, cuts, wrong clocks, seasons and late repeats. No run may count more than was sent in its season, or less than was told as counted.

## A total behind a waiting correction

A gateway's test hung in 4 of 24 plays on two busy cores. The sum was right each time. A run had counted 1,000, a correction of 900 waited, and the next total, 150, was
told `counted` at once, since 1,000 is more. Its writer then stops, though no run has the 50 that it adds. A total now waits while a correction does.

# A resend has two dates, and three answers used the wrong one

**Found by** the fault search, on new seeds. An input that is sent again has a since, from its first sending, and a first run, from the sending that was acknowledged. M is `search --machines --stations 4 --runs 16`.
Each fix has a scripted history in `crates/search/tests/ledger/unanswered.rs`, which was seen to fail without it. None adds a field to a record, a receipt or a frame.

| Wrong answer | Cause | Cure | Cost |
|---|---|---|---|
| `counted` named a run two seasons late (M `--epochs`, 5202527) | Stale hardware took a counted input again, with first run 13. After a gap, that run chose the season | The since chooses it, unless the row's own term took the resend | `unknown` in place of `counted`, if a resend crosses into a new season, and its station restarts and then loses its log |
| A correction took from the next season (M `--epochs`, 5201783) | It got no answer and was `lost`, so the clients sent it as a new input. A station that had kept its log would have refused it | The clients send such a correction with `replaces` and its receipt | One that never reached the station is refused too, once its season is over |
| A waiting client was told `unknown` (5201416; `--store redb --stations 4 --own-entries`, 5201343) | `not-saved` before run 1, acknowledged for run 2, and the log lost with its row at run 1. The horizon covered the since | An owner takes only what none of its rows has. So its mark also says that its rows before the first run lack the input | None known |

## Options that lost

- **Any mark speaks for the runs before the first.** A log that holds an earlier sending marks the receipt too, and its earlier rows do have the input. That would say `lost` of a counted input, which then counts twice. So only the lowest term's mark speaks, and only if no claimant held the input.
  A restart between the acknowledgement and the loss therefore still gives `unknown`: `known_issue_so_is_one_whose_station_restarted_in_between`.
- **A new part of the receipt that names the taker** would end that too. It was not built, since released Rust clients refuse a receipt with a part that they do not know.
- **`replaces` alone** would have an unanswered correction that is too large get `busy` for good, as one that had fitted once. Its receipt has no number, which tells the station to refuse it.

## Not changed

- **M `--epochs`, 5201341,** says `lost` of an input that counted. Our first guess was that `resume_with` forgets an unanswered replacement. But the client asked by the lost sending's first run and key, and that sending is lost: promise 3 forbids it to become `counted`. The replacement counted, and another resend gets that one's answer. The judge excuses `lost` only if a resend follows, so it still flags the seed. `attempts.rs` plays the question and the resend.
- **M, 5200367,** says `counted` of a copy's input, asked with no receipt after a lost log. It is a pair like [the other limits](../the-log-s-last-wrong-answers.md#two-limits), and the promises already leave it out. The judge's excuse is narrower, so it still flags the seed. `limits.rs` plays both histories.
- By reading: a receipt with no number has one date. If a correction's resend goes unanswered too, and a new process resumes from that resend's receipt, the correction is dated from the resend.

## A fourth answer

If a correction went unanswered twice, `resume_with` named the second sending, so a new process could send it into the next season. It now names the first.
That is safe, since a client that dies before it saves the second resumes from the first anyway. A unit test of `Delivery` failed before the change; no fleet played the case.

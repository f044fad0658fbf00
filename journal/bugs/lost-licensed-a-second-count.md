# `lost` licensed a second count

**Found by** the search, which had been taught to excuse it, and shown on processes by an independent test of the fates of inputs.

**How it showed.** `submit --wait` waited on a machine that failed. Its key and receipt went on at the replacement, and were counted. The first machine came back and said `lost`, and the first `submit` sent the input again: 1100, not 600. Likewise, a machine in service was asked by run and key after an input that a spare held, and said `lost`. A third client was told `lost`, came back after two more replacements, and was refused for good with no trace of its input.

**Cause.** `lost` was true of one sending, and was taken as leave to send the key at any later time. And for a question by run, the station made up a receipt of epoch 0.

**Fix.**
- The answer `lost` now has a date for the resend: the run after the row that is known to lack the key. The horizon then does its usual work. If a gap has come between, the station lists the input as dropped, under the alarm, and answers `unsettled`.
- That made two mechanisms needless, and both are gone: the check of a resend against the handovers, and the rule by which returned hardware called its inputs `lost`. No dated resend depends on a handover now. One with `replaces` alone is listed if the epochs show that other hardware has written the row since.
- A question with no epoch never gets `lost`. `cluster` and `simulate` ask by receipt.

The search no longer drops a `lost` that is told to a client with an older receipt, skips no question by key, and excuses no refusal.

**The attempt that failed** dated a bare `replaces` to the run after the lost one. The fault tests' client follows the steps of 0.10.0, and got `unsettled` after a second wipe, where its input had counted before.

A second had a recovering station hold back `lost`, since it may be a backup from before the resend, as in seed 888 of `--machines`. The fault tests caught it hiding exclusions, and it also takes back a last word at each restart. So such a backup still repeats its `lost`, with a date that makes the resend safe.

**Cost.** Returned hardware says `unknown` and lists the input, so the operator runs `dropped --resend --other`. Its log is the same whether or not the replacement took the key.

| Share of `unknown` in `search --machines --stations 4 --runs 16 --seeds 2000` | 0.10.0 | With these fixes |
|---|---|---|
| Deliveries at rovers that keep their hardware | 0.62% | 0.68% |
| Last words on marks, which go to any machine. Questions that were skipped now count | 25.1% | 25.9% |

**What is left.** A receipt can have a mark that a term lacked the input. If a second holder of the key then has it counted in that term, and that log is lost too, the first is told `lost`. The project's clients catch this through their notes, so it takes two machines with separate notes, and two lost logs. Ending the term at each resend would cure it, but would leave every resend's receipt with no term, which costs more `unknown` than it saves. `known_issue_clients_that_share_no_notes_count_one_key_once_through_two_lost_logs` shows it.

**Tests.** In `crates/search/tests/ledger`: `only_the_replacement_calls_an_uncounted_input_lost_since_it_may_have_taken_it_again`, `of_two_clients_that_hear_lost_the_late_one_is_listed_and_not_counted` and `limits.rs`.

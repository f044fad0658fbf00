# A key with no date counted twice, or never again

**Found by** an independent test of the known bugs, a test of its leads, and a test of the firmware's serial line.

| How it showed, after a lost log | Cause |
|---|---|
| The manual's `curl`, and the firmware's `add`, counted 5 as 10 | The station looked at its watermark only if the input had a date |
| So did `submit --key` and the Python client, if their notes had gone too | Empty notes passed for "never sent" |
| So did `submit` for a user with no home | No folder for notes passed for a program that keeps its own |
| Every new bare MQTT input was `unknown`, even a season later | The gateway's doubt had no end |

**Fix and cost.** [For a day, the station refuses what the row may have](../keys-with-no-date.md).

**Tests.** `ledger/undated.rs`, `a_key_that_every_file_has_lost_counts_once`, and `test_a_bare_key_counts_again_in_the_next_season`.

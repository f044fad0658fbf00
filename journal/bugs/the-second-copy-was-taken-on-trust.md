# The log's second copy was taken on trust

**Found by** an independent test of the fates of inputs.

| How it showed | Cause | Fix |
|---|---|---|
| One bit of `identity/own-entry` went bad, and later the store was lost. The start took the part before that bit for an older log, and wrote over the rest | The file's head never said how far it was synced, and nothing read the file while the station ran | Both files move that mark. A damaged log with no store stops the start, and is left as it is. Between runs the station reads the file through, and writes it afresh if it is damaged |
| An input was acknowledged while that file could not be written, and went with the store | The error only raised an alarm | The answer is `not-saved`, also for a repeat, until the file is up to date. Runs go on |

**Cost.** Each write dirties one more page. The reading rests a thousand times as long as it takes, so a long log is read less often than each run.

**Tests.** `a_damaged_log_with_no_store_is_named_and_left_as_it_is`, `a_running_station_mends_its_damaged_log` and `no_input_is_acknowledged_until_a_log_that_cannot_be_written_is_up_to_date_again`.

# The list of keys lacked refusals and readings

**Found by** two independent tests of [the list](../keys-with-no-date.md).

| How it showed | Cause | Fix |
|---|---|---|
| A correction was refused, a power cut took the list's end, and the log was lost later. A late copy was taken | A start completed the list from the log's inputs, and a refusal is none | Each start adds the refusals that the list lacks |
| After a lost log, a repeat of an old reading replaced a later one | Only additions and corrections were listed, since a reading cannot count twice | Every key is listed. A listed reading with no date as early is refused as `undated` |

**Cost.** A start reads the store's refusals, and the list has 16 bytes for each reading.

**Tests.** `a_refused_correction_is_not_taken_after_a_lost_log` and `a_listed_reading_that_is_repeated_…`.

# A refused correction counted later

**Found by** an independent test of the known bugs.

**How it showed.** A correction was refused for good by MQTT, and made again under a new key. The gateway's state was lost, a late copy of the first came, and both counted.

**Cause.** Only the gateway kept refusals.

**Fix.** The log keeps each `underflow`, `overflow` and `superseded` under its key and body, in both files. The gateway's `unconfirmed`, which guessed at the same from a backup, is gone. It now holds a correction back before it sends it, if an addition ahead may be about to be called lost.

An independent test then lost the log too, and the command counted: the clients had freed the key in their notes. They now keep its date, so the repeat is `unknown`.

**Cost.** About 30 bytes for each refused key, for good. A refused input cannot be tried again under its key. An `unknown-field` is not kept, since it needs no write.

**Tests.** `a_refused_correction_stays_refused_though_…` and `test_a_backup_does_not_count_what_a_later_state_had_refused`.

# `submit --key` and the Rust client forgot their keys

**Found by** reading, and shown by an independent test of the clients. The same `submit --add 500 --key k` ran twice, with both copies of the log lost in between, and counted twice.

**Cause.** [Something that has seen the key must survive](bug-a-key-outlived-its-sender.md), and only Python and the gateway kept notes.

**Fix.** `Client::advance` notes each key that its caller chose, before the first sending, and reads the notes again before each later one. They are 256 files of lines, locked and appended to, since many processes share them. A random key is noted only once it is lost.

A seeded fleet had the same id in each play, so notes of one play spoke of the next. `cluster` now draws the id afresh.

**Not taken.** Where the notes cannot be written, Python takes every key for a repeat. For `submit` that would stop a service with no home folder at every replaced rover, so it warns, names the receipt to keep, and goes on.

**Cost.** One sync for each keyed input. A bare key over HTTP still counts twice after a lost log: the two histories are in the entry above.

**Tests.** `a_noted_key_counts_once_though_the_log_and_its_delivery_are_lost`, and `test_a_repeated_key_counts_once_after_a_lost_log`.

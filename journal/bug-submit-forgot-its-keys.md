# `submit --key` and the Rust client forgot their keys

**Found by** reading, and shown by an independent test of the clients. The same `submit --add 500 --key k` ran twice, with both copies of the log lost in between, and counted twice.

**Cause.** [Something that has seen the key must survive](bug-a-key-outlived-its-sender.md), and only Python and the gateway kept notes.

**Fix.** `Client::advance` notes each key that its caller chose, before the first sending, and reads the notes again before each later one. They are 256 files of lines, locked and appended to, since many processes share them. Python uses the same files now, and still reads its old database.

A seeded fleet had the same id in each play, so notes of one play spoke of the next. `cluster` now draws the id afresh.

An independent test of the first version found these, all mended:

| Fault | Mend |
|---|---|
| Python and `submit` had notes of their own | One form, with no hash that Python's library lacks |
| `submit` printed a random key for a repeat, and did not note it | It does |
| A full disk made a noted key pass for new | The notes are read even if they cannot be added to |
| A resumed key was noted with today's run | It gets its receipt's |
| A key that was refused for a typo ended `unknown` after a replacement | A final refusal frees the key |
| A key that two processes had ever had was doubted from its first sending for good | Each resend adds a line, and only another's new line brings that doubt |

**Not taken.** Where the notes cannot be written, Python takes every key for a repeat. For `submit` that would stop a service with no home folder at every replaced rover, so it warns, names the receipt to keep, and goes on.

**Cost.** One sync for each input. A bare key over HTTP still counts twice after a lost log: the two histories are in the entry above.

**Tests.** `a_noted_key_counts_once_though_the_log_and_its_delivery_are_lost`, and `test_a_repeated_key_counts_once_after_a_lost_log`.

# `submit --key` and the Rust client forgot their keys

**Found by** reading, and shown by an independent test of the clients. The same `submit --add 500 --key k` ran twice, with both copies of the log lost in between, and counted twice.

**Cause.** [Something that has seen the key must survive](a-key-outlived-its-sender.md), and only Python and the gateway kept notes.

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

**Not taken at first.** Where the notes cannot be written, Python takes every key for a repeat. For `submit` that would stop a service with no home folder at every replaced rover, so it warns, names the receipt to keep, and goes on.

**Cost.** One sync for each input. A bare key over HTTP still counts twice after a lost log: the two histories are in the entry above.

**Tests.** `a_noted_key_counts_once_though_the_log_and_its_delivery_are_lost`, and `test_a_repeated_key_counts_once_after_a_lost_log`.

## Notes that cannot be written, and those of 0.10.0

A warning did not stop the second count. The status now says whether the log has `forgot_keys`. With no notes, `submit` and the Rust client refuse a chosen key there, and wait while the station recovers. They also refuse a correction after the first season, since no log has a key that it refused. An independent test showed that when we let Python go by the status too, so Python doubts every key as before. A service with no home folder must name one in `XDG_STATE_HOME` once its rover has been replaced, which the refusal says.

An independent test of the notes also showed that only Python read `keys.sqlite`, the notes of 0.10.0. The Rust client now looks for the key's text in that file, and takes a key that is there to have been sent at any time. Linking SQLite into every station for that one look was not worth a megabyte. Python does the same where the file is damaged, which had stopped it from noting any key.

The tests are in `python/tests/test_notes.py`.

## What stays

In one history key A is counted, and in the other key B with the same amount. The log is lost, and a bare request brings A. The station and the mesh are the same in both, and A must count in the second and not in the first.

Refusing it in both would stop the manual's first `curl` command at every rover that has ever been replaced. Keeping keys in the row would make its length show how many inputs a rover takes, and a filter of fixed size is full after a few dozen.

# The log of keys lost a key, kept the wrong taking of one, or kept a rover from starting

Independent tests of the clients and of the operator's tools, by models, found three cases.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `key-twice-after-backup-and-wipe` | A counted input became `lost`, and counted twice | Two stores took one key, and the first came back. After the next loss only the log's last line was restored | A store files every taking. An input is not `lost` if an earlier taking of its key is counted | `a_key_that_two_stores_took_stays_counted_once_the_one_that_came_back_is_lost_too` |
| `key-taken-on-full-disk-counts-twice` | A key counted twice after a lost store | A line that the file could not take was dropped, and the next write ended the alarm | It waits in memory, and the alarm lasts until it is written | `a_key_that_the_log_could_not_take_is_added_once_it_can` |
| `restored-rover-does-not-start-on-full-disk` | The station exited | Giving the store its keys had to succeed at the start | It is tried again before each write. Until then no key can be looked up | `a_rover_whose_store_is_lost_starts_on_a_full_disk_and_takes_no_key_twice` |

A start also took a store that had the log's last line to have them all, which fails once a start has added an old store's keys at the end. It now compares the two in full.

A store that is lost while its key still waits in memory loses that key. The alarm stands for that time.

Each of these tests was seen to fail with the fixes taken out.

**Cost.** A store files every taking of a key, in format 7, and every start compares the log with the store in full.

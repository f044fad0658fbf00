# One failed sync and a restart destroyed the store

**Found by** an independent test of the leads on loss, by a model, at 89fbf0b. Cases: `failed-sync-then-restart`, `failed-sync-at-start`.

**How it showed.** On a real ext4 whose device refused one write, a station was restarted and acknowledged an input with no alarm. After a clean
reboot its store was damaged, with "All roots are corrupted", and every input and outcome in it was gone.

**Cause.** Linux reports a failed writeback once, marks the pages clean and keeps them in its cache. The running station knew to write them again, but
that knowledge died with the process. The next start synced, which succeeded and wrote nothing. It verified the failed commit from the cache, and built
on pages that the card never got. The comment on that sync, "if this fails, so will the next write", was wrong.

**Fix.** A start syncs the file and then drops its cached pages (`posix_fadvise`), so what redb verifies is what the disk holds. No write begins until a
sync of the file has succeeded. [Commits in two phases](a-damaged-last-commit.md) help too: no commit is current before its pages are synced.

| Option | Verdict |
|---|---|
| Refuse to start when that sync fails | No cure: the next start's sync succeeds |
| Write the last commit again when the head's count is behind | Misses a backup that was copied in and never reached the disk, whose count is right |
| Copy the whole store at each start | Needs the room twice, on a disk that may be full. Not built |
| Drop the cache | Built |

**Tests.** `nothing_is_built_on_what_a_failed_sync_left_in_the_cache` and `a_backup_that_never_reached_the_disk_is_not_taken_for_a_store`, in
`crates/station/tests/station/cache.rs`, on a model of that cache. Both fail without the fix. They do not reach the system call, which only the two cases on
a real ext4 do, and those pass.

**Cost.** Every start reads the store from the disk, as one after a reboot always did, and takes one more sync. The call is advice: a file system that keeps
failed pages and ignores it is covered only by the two phases.

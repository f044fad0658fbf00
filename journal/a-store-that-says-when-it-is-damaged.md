# A store that says when it is damaged

## The problem

A lost disk is survivable, because the station knows that it may have lost something. The dangerous
store is one that opens cleanly and is a little older than it was. It must also be possible to start,
and to serve old outcomes, on a disk that takes no write.

redb was chosen for its `StorageBackend` trait, through which the fault search tears and fails writes.
Its defaults are for another job.

## One phase or two

redb commits with one sync, and relies on checksums to tell a torn commit. It then cannot tell a torn
last commit from a damaged one, and drops both. One bit was flipped in each used page of a store that
was left as a kill leaves it, after 400 commits:

| Commit | Reported | Harmless | Silently older | One commit, three runs |
|---|---|---|---|---|
| One phase | 35 | 32 | 2 | 0.39 to 0.69 ms |
| Two phases | 37 | 32 | 0 | 0.55 to 1.29 ms |

Two phases won. The pages that fail silently are those written last, which hold the newest
acknowledgement. A station commits two or three times a run, and inputs that arrive together share one.

## The byte with no checksum

That seemed to settle it, and a test with random flips passed. Flipping every bit of the header in turn
did not: one bit names the current commit, nothing covers it, and flipping it undid the last write.

| Option | Verdict |
|---|---|
| An empty commit after each real one | Four syncs a write. |
| A counter in a file beside the store | It cannot tell damage from a backup that was put back. |
| A checksum in the header's spare bytes | redb assumes only that one byte is written whole. A torn sector would read as damage. |
| The flags' complement in the same byte's upper half | Built. It is as atomic as the flags, and finds any single flip. |

The price is that the file is no longer quite redb's own, and that the code knows one offset.

## Opening without writing

redb repairs on opening, which writes. So a damaged store would be changed before it was reported, and a
station on a full disk could not start. The store is therefore opened on a draft that keeps its writes
in memory, and for real only at the first write. After a failed write it falls back to a draft. An empty
file is damage, not a new store, so a new one is built in memory and renamed into place.

Verifying twice was a worry and is not a cost: a store of 52,600 outcomes, a year's worth and 34 MiB,
opens in 37 to 41 ms and has taken its first write after 76 to 92 ms. While a disk stays full, though,
that is paid again at every block.

On a real 1 MiB file system that was filled up, a station refused input, missed no plan, served its old
outcomes, restarted, and was counted in full once space was freed.

The two phases, the guard and the reopening have since given way to [one sync a save](one-sync-a-save.md).

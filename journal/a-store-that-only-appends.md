# A store that only appends

## The problem

The log needed a file of its own beside the identity, in the place of `own-entry` and `taken-keys`. And the store was dear. The kernel counted up to 0.9 MB written in a run with no input,
and a start with a million keys took 4 to 6 s, since redb verified every page and the two lists of keys were then compared. Some 700 lines kept redb from ever seeing the disk.

## The floor

A run has three saves, and each is synced to two files. The kernel counts whole pages, so that is 24 KiB. The key file and the note of the last run add about 10 KB.
A start that is to find damage must read both files once: 266 MB with a million keys, or about 0.15 s here with the two side by side.

## Options

| Option | Verdict |
|---|---|
| Keep redb, and add a file for the log | Two formats to tear and to test. A commit copies a path of the tree, and its header twice |
| SQLite or another library | Not built. It also writes whole pages twice, and what to do after a failed sync would again be out of our hands |
| One format of checksummed frames for both files | Built. One sync of each takes the place of redb's two, and the log then does the work of the second: it shows a last write that is damaged and not torn |

The files keep their names, though `store.redb` is no redb. Backup scripts and fault tests name them, and one that deleted a file which is no longer there would pass in silence.

## Each step

The figures are from `benches/disk`, with 12 rovers on a fence, on 32 cores under a load of 100 to 250. Each is one play, and three starts. Release 0.7.0 is a release build, and the rest dev builds.

| Step | An idle run | A lone input | A start with a million keys | Memory then |
|---|---|---|---|---|
| 0.7.0, in two plays | 181 and 820 KB | 48 and 283 KB | 3.7 to 4.3 s | 16 MiB |
| Frames that make the file longer (be1b1aa6) | Not measured | | | |
| Frames over zeros, with every record's place in memory (46c5c323) | 60 KB | 14 KB | 0.42 to 0.62 s | 54 MiB |
| Records in order on the disk (37bdbdb4) | 60 KB | 13 KB | 0.21 to 0.44 s | 16 MiB |
| The book compressed (ae6f86ea) | 58 KB | 13 KB | | |
| Frames of 4 KiB, for the heap's sake | 58 KB | 13 KB | 0.64 to 1.94 s | |
| Frames that grow with the file, up to 64 KiB | 60 KB | 13 KB | 0.36 to 0.38 s | 16 MiB |

We take the spread of 0.7.0 to be large folios: after a long read or write, one dirty byte counts as its whole folio. So the new store drops its files from the cache after either.
The book of 800 rovers and 1,530 relays has 20,288 bytes, and 4,256 with LZ4. Three saves of that fleet's records, repeated 6,000 times, cost 62 KB a run in the two files.
Uncompressed, the book alone would cost 81 KB: twice a run, and once more each for its zeros.

## What failed

**Plain appends.** They passed every test of ours. Then a case with a real ext4 on a card that fails one sync could not even be set up: an append needs a commit of the journal,
the failed commit aborted the journal, and the file system was gone until the next boot. redb had mostly overwritten. So zeros now go ahead of the frames, after a save has been answered.
That writes each byte twice, which is why frames begin on sectors and no longer on pages. A sync that fails just as zeros are added still meets the journal.

**An index in memory.** We thought 17 bytes a record too few to matter. The test that holds memory flat over 1,000 runs failed, and a million keys took 38 MiB more.
Now a file that is written afresh is sorted, and memory holds one key for each page of it, and the places of what came later.

**The test of memory then failed by luck.** Over its last 500 runs a station grew by 12 to 48 KiB in 40 plays, of the 52 allowed, which suggests one failure in 50 to 100.

| Tried | Growth, KiB | Plays |
|---|---|---|
| Half as many places in memory | 24 to 60, and one failure | 20 |
| An index of one fixed size | 16 to 48 | 10 |
| One arena | 48 to 56 | 6 |
| No caches of freed blocks in glibc | 4 to 8 | 6 |

So the station holds next to nothing more, and the test was watching each thread's cache fill. Those are bounded. It now turns them off, allows 32 KiB in place of 52, and takes half a MiB off its limit on the peak.

## What it costs

- A key's lookup reads a page. With 200 clients the station took 7,700 inputs a second before, and 6,300 to 7,900 after, all bound by the clients and the load.
- Writing a file afresh holds up saves, for about a second here with a million keys, and longer on a card. It waits for a run's outcome unless it is four times overdue. In a flood of keys each is written about nine times.
- A million keys take 253 MB, against 210.
- A start with a million keys and no store takes 4 s (2 to 12 s in earlier plays), and 137 MiB at its peak, since the log is mostly not in order.
- Of two logs that are not one history, a start takes one. It raises an alarm if the other had uncounted inputs, but cannot list them.

# A fleet command was no transaction

**Found by** independent tests of the operator's tools, and of backups.

| How it showed | Cause | Fix |
|---|---|---|
| Of two commands that overlapped, the later took the other's theft back | It chose its base under no lock | A command locks the folders of the fleet's oldest epoch, which every command finds, until it has printed its outcome |
| After a kill, every command failed on a torn scenario | `roster.json` made the folder count before it was whole | The roster is written first as `roster.unfinished`, and renamed last. The next command erases such a folder, and `rekey` refuses it |
| A killed theft cancelled a planned season for good | It handed over the cancelling epoch before it had made the other again | Both are written first. They are finished, and handed over, **last first** |
| A repeat made a second epoch, and added unnamed rovers twice | Nothing said what an epoch was made for | `request.json` does |
| A backup beside the folder was used in its place | Of two folders of one epoch, the last by name won | The one that belongs with the named folder wins. A backup's history is read, and never written |

The order does what a record of owed epochs was to do. At every step, whoever has the theft has the epoch that follows it. Whoever has only the later one has the old plan less the station, which a repeat overtakes like any other.

A repeat of `replace`, or of a relay's theft, cannot be told from a second one by its words. It is a repeat only while the new folder is still there and no run has had that hardware, since an operator may have copied the folder and not moved it.

An epoch that came too late while it was written used to be followed by another. It is now erased unfinished, and keeps only its number.

**Tests:** `tests/epochs/interrupted.rs` has `strace` kill each command at every write, rename, unlink and mkdir of its main thread, and fail every write with a full disk. The overlap is in `stolen.rs`, and the backup in `old_folders.rs`.

**Cost.** A command that hangs, as on a pipe, makes others fail after 10 s.

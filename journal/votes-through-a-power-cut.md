# Votes through a power cut

## The question

A relay votes for a proposal only once it has synced it, and a quorum of those votes is all that a commit rests on. A kill keeps the kernel's cache, so no test on one machine can tell a synced write from one that is not.

**If every relay loses power at once, with its unsynced writes, and the rovers that saw the last commit are then off, does the next commit still build on that one?**

One machine answers it, if its disk drops unsynced writes. The relays' folders go on that disk. The rovers work in two shifts that change at each cut, so none can bring the last commit back.
The control gives the relays an `fsync` that does nothing, and must fail.

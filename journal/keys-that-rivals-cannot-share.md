# Keys that rivals cannot share

**The problem.** Two copies of the operator's folder give the same leaf of the key tree to two machines. The loser's folder then opened every later announcement, and only a list of 16 ancestors kept the program from joining. After 17 changes it joined.

**A wrong guess.** Salting the leaf's own key looked enough. But new hardware also got the plain key of every node above it that was no fork, and the winner's line goes on using those. With no fence, that was the root.

| Option | Cost | Result |
|---|---|---|
| Salt the leaf | None | Leaves the shared nodes |
| New hardware gets only its leaf and forks | A fork of about 25 bytes for each station added, so 7 KB for 300 | Sound, and too long |
| Widen each fork's 16 bits of salt | 6 bytes a fork, of about 10 in a theft. Stations have climbed the old forks, so both kinds would stay | Keeps forks apart, but not leaves |
| **One salt for each epoch that gives or takes a leaf** | About 7 bytes an epoch, and forks where two batches meet | Chosen |

The salt is 32 bits of the epoch's name. It goes into all plain keys of that epoch's new leaves, and into all its forks. A node keeps a plain key only while its leaves have one salt, so a batch still shares its subtrees.
The salts travel once, in the trailer, so the bytes of a fork are as they were, and an announcement of 0.15.0 reads as one with no salts.

**Names.** Rivals of one number differ only by when they were made. On a computer whose date is behind, both took the parent's time plus 1 ms. That now gets up to 2^20 ms at random, which is less than a change takes, so the clock catches up.

**A damaged `given.json`** still reads as empty, since it must not bar a theft. Giving a number or a leaf twice is now harmless.

**Left.** A void folder that 0.15.0 made has plain keys. Only an epoch by hand voids those.

# A season's first run

**The problem.** A new season starts each tally again with the additions that no run has counted. Only a commit of the new season told a rover which those were, so every rover sat out its first run of it.
A shift that slept through the change lost its first run too, although [it heard of the change in time](a-beacon-before-the-entries.md).

## The rule

A rover that has yet to commit a run of its fleet's season enters what its log has beyond the last row that it knows. The drafter counts that entry unless the old season has a later row than the rover's last commit. Both numbers were in the entry and the row already.

| Option | Why not, or why |
|---|---|
| A bit in the entry that says "these values are of the new season" | The first guess was that one is needed. But the rover always enters those values, so only the exception needs a mark, and the caveat for an entry with no values serves |
| Close the log's season before the entry | An old image would void corrections that its original had counted, and call them `lost` |
| **Work the values out on a copy of the log, and close it at the commit** | Chosen. The copy runs the code that the commit runs, so the two cannot disagree. If the row is then of the new season, the log first closes the old one at its own row |

**Who still sits out one run:** a rover that missed the last commit which counted it, and one that holds a correction, or a total of the old season, that no run has counted.
Whether a correction goes on depends on the season's first run, which the rover does not know yet. A dropped total must be listed, and a log that then missed a second season could not tell that it had been dropped.

**Gain.** Each rover's first run of each season, with no byte on the air or on a disk. **Cost.** One more pass over the waiting inputs, once a season. A stolen relay sees which aliases sit out, as it saw them claim before.

**What broke.** Three tests pinned the empty run, and `check` kept a coordinator across the season's start, since no run there had ever had one.

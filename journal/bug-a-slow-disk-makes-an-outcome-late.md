# A slow disk makes an outcome late, and no fix keeps every answer right

**Found** as a known limit of 0.3.0. In `known-27-slow-disk-late-outcome` a card takes 1.5 s a sync, and its rover says `pending` for 2 s after the
deadline. **It is still open.** I wrote no code for it, for this reason.

Take a rover that has heard a quorum, and has begun to save `committed`. In one history the sync returns just before the deadline. The rover says `committed`,
and must keep that after a restart. In another it returns just after. Let both lose power a moment later: their disks are the same, so the second says
`committed` after its restart too. At the deadline it did not know whether the write would land. So:

| At the deadline it says | It is wrong if |
|---|---|
| `aborted` | The write lands, and the power goes before another can undo it. The run then turns from aborted to committed |
| `committed` | The power goes before the write lands. A commit that was confirmed is then not kept |
| `pending` | Never. It is late |

A second record, to say that the first was in time, has the same two histories one write later. A fault may cost time but never a right answer, so it stays `pending`.

One part could be mended. A save that has not begun by the deadline, as in the case, could be rewritten as aborted with the result learned. That answer
would itself be unsaved, and a rover whose card is always so slow would commit nothing and give no input a fate. I judged that worse than 2 s.

The other rovers' outcomes are on time, and the station has an alarm for the slow save.

**Test.** `a_disk_that_stalls_still_lets_a_run_end_at_its_deadline`, which is expected to fail.

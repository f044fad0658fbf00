# A relay hears and drafts on its radio's thread, and no post can see that

On a real clock a relay that is idle takes frames, and drafts the motion, on the thread that serves its radio. What it holds could thus delay a reply
to the radio. A review of 0.3.0 asked whether a post could see it.

A delay can reach the air in two ways. A late frame is replaced by filler of the same length in the same slot. A late plan would be seen, but a relay's
plans are asked for 2 s ahead. So only a delay of about 2 s shows.

I timed every `Node::advance` and `Node::hear` of the 510 relays in three simulated runs of the 800-rover canyon with its faults, on the dev profile, with a
patch that I did not keep. The machine had over three times as many busy threads as cores, and the figures are wall time, so they include waits for a core.

| Call | Calls over 0.3 ms | Longest |
|---|---|---|
| `advance` | 64 | 14 ms |
| `hear` | 1,007 | 24 ms |

That is an eightieth of the margin. The only work with no bound is a user's algorithm, which a relay runs after the run's last slot, on a thread of its own.
I changed nothing. I did not measure it on a real radio, or on a slower computer.

# The ratchet outran the virtual clock after a shorter period

**Found by** an independent test of the fixes to the keys. When a shorter period began late, the whole fleet stopped. A rover that had missed such a change stayed out. Both came with [the ratchet](bug-a-stray-rover-opened-earlier-runs.md).

**Cause.** The ratchet counts seconds, and the virtual clock counted run numbers. Run 8 of a short period is earlier than run 7 of a long one, so that clock went back in time, to keys that were erased. It also told a stray the fleet's run numbers, which at the stray's period lay in the future.

**Fix.** The virtual clock now does what the real one does. A station that enters an epoch with keys beyond its next run tells the channel so, and the channel skips there once most have. A stray that could catch up over the air is told the time by its own calendar whenever the fleet's numbers would put it ahead.

| Option | Verdict |
|---|---|
| Count the ratchet in runs, or at the longest period so far | On a real clock a stray would then open runs from before its capture |
| Leave the ratchet still on the virtual clock | The stand-in would no longer test what the field does |
| Have the channel work the skip out as it changes calendar | One stray that reached a restarted channel first would drag the fleet ahead |

**Cost.** A late shorter period skips run numbers on the virtual clock too. Such a stray ends its runs at its own deadlines, which are fewer than the fleet's.

**Tests.** `a_shorter_period_that_begins_late_…` and `a_rover_that_was_out_of_reach_when_the_period_became_shorter_catches_up`, in `tests/epochs/missed.rs`.

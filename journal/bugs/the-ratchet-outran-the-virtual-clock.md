# The ratchet outran the virtual clock after a shorter period

**Found by** an independent test of the fixes to the keys. When a shorter period began late, the whole fleet stopped. A rover that had missed such a change stayed out. Both came with [the ratchet](a-stray-rover-opened-earlier-runs.md).

**Cause.** The ratchet counts seconds, and the virtual clock counted run numbers. Run 8 of a short period is earlier than run 7 of a long one, so that clock went back in time, to keys that were erased. It also told a stray the fleet's run numbers, which at the stray's period lay in the future.

**Fix.** A station that enters an epoch with keys beyond its next run tells the channel so, and the channel skips there once most have. The channel's refusal tells a stray when the fleet's numbers are ahead of its own, and on the virtual clock it then erases no key by them.

| Option | Verdict |
|---|---|
| Count the ratchet in runs, or at the longest period so far | On a real clock a stray would then open runs from before its capture |
| Leave the ratchet still on the virtual clock | The stand-in would no longer test what the field does |
| Tell a stray the time by its own calendar | Tried: it caught up, but said `pending` past the fleet's deadlines |
| Have the channel work the skip out as it changes calendar | One stray that reached a restarted channel first would drag the fleet ahead |

**Cost.** A late shorter period skips run numbers on the virtual clock too. There, such a stray opens the runs that it has missed since the change. On a real clock it does not.

**Tests.** `a_shorter_period_that_begins_late_…` and `a_rover_that_was_out_of_reach_when_the_period_became_shorter_catches_up`, in `tests/epochs/missed.rs`.

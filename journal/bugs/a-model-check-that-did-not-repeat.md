# The model check did not repeat, and a breach that it found did not replay

**Found by** [the check of 0.3.0](../checking-0.3.0-from-outside.md#a-model-check-that-depends-on-order), by a model, and left open there.

**How it showed.** A case reached a commit on one machine and not on another. With "a new roster that needs no quorum of the old" planted, the counterexample
ended in a state with no breach, so `plant-bugs` failed.

**Cause.** The first node that is met with a fingerprint stands for all that have it, and threads raced to be first. A counterexample was then replayed
with new nodes, of which others came first. The fingerprint also left out the election, and a motion or orders that were half fetched.

**Fix.** Each case has one thread, and the cases run side by side. A search keeps its first point, and so replays with its own nodes. The fingerprint now has the election
while it can still matter, the proposals' ranks, what a sought table lacks, the blobs of the run, the saved outbox, and on the fence the roll and the own vote.

| The 16 deep cases, one thread each, on a loaded machine | States | CPU seconds | The longest |
|---|---|---|---|
| The old fingerprint | 12.3 million | 1,670 | 366 s |
| The new one | 16.4 million | 1,930 | 386 s |

Most of the growth is the election's: without it, the ranks and the occasion of a draft, four cases grew by at most 5%, and with them by 11 to 44%.

**Test.** Seven cases were played by two builds, and each gave the same count of states both times. With the bug planted, `deep_a_change_of_roster_and_a_lost_disk`
says "a committed run was undone", and the replay ends there.

**Cost.** On many cores the step lasts as long as its longest case, about six minutes, where it used to share each case among all cores.

**A wrong guess.** We took the half-fetched motion for the cause of the miss, since a talk ends when fingerprints stop changing. But the old fingerprint finds the bug too, after
1,034,243 states, once there is one thread and one set of nodes.

**What is left.** Neighbours and timers are still no part of a fingerprint, so the check repeats but is not exhaustive. Hashing them was not tried.

## The planted bugs

Nine of the worst bugs of 0.3.0 are now planted too. Each names the test that its fix added. The search and the model check were not tried on them.

Three older ones were not found. The first two have guards now, and the third a quick case of the model check, `three_rovers_with_a_disk_put_back`:

| Bug | Missed by |
|---|---|
| A deaf relay as the root | The fence's tests. We take it that the second attempt now saves the run |
| Parcels that are given twice | 400 seeds of `search --cells --orders`. The script's default is 2,000, which was not tried |
| A quorum that spares no disk | 400 seeds of `search`, likewise |

When the committee went, no planted bug named the fence's model check any more. `a_fence_with_one_cut` now has to find a motion that no quorum endorses, and does.

All 40 were played, in five batches, and each was found by every tool that is now named for it. That was on the code of a353adb, or shortly before it. The search had 400 or 1,000 seeds,
and only the first batch played the controls with no bug. The quorum that spares no disk was planted by hand for its new case. [All were played again](../checking-the-checks.md#the-planted-bugs) on 0.5.0.

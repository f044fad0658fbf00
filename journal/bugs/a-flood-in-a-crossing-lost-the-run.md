# A flood in the gather or the spread lost the run

**Found by** [the trials of the worst runs](../the-worst-runs-on-the-fence.md#floods-in-mid-run).

**Cause.** One guard bridges a flood, and needs a fifth of all slots for it. Only a watch gives it those, and the one watch came before the gather.

**Fix.** The gather, the spread and the count are each played, watched, and played again. Whenever a flood comes, one of the two plays is whole. The decision is one word, so it only gets a cycle more, in which that guard has a turn.

These are the owed rovers that ten floods of 1.5 km left out, of about 5,000, with a tenth of the frames lost:

| The flood comes before | Before | After |
|---|---|---|
| The gather | 2,529 | 0 |
| The spread | 1,530 | 0 |
| The poll | 11 | 0 |

| Tried, with 800 rovers | Left out by the worst flood in the gather |
|---|---|
| The second gather goes on where the first stopped, with every row due at once | 31 |
| The same, a fifth shorter | 35 |
| **It starts afresh: no row counts as passed on, and rows fall due in turn again** | 0 |

A second watch alone had been tried before, and gave 94%, since the rows had no second chance.

**Tests.** `nor_does_one_in_the_gather` and `…_in_the_spread` were expected to fail. `…_in_the_vote` is new, and floods at the poll and at the decision missed its bound without the fix.

**Cost.** 0.23 s of air for 800 rovers on 30 km. A rover that has the motion sleeps through all but 5 ms of it. Frames are of version 22.
A fence whose stations all have their own slot of the muster is too short for a flood to part, and is unchanged. So is a class whose period has no room for two of the longer runs: another period would renumber its runs, and a new epoch needs air of its own.

**What it broke.** Release 0.12.0 put a new epoch's run at the old one's deadline. An independent test, by a model, found that after the upgrade a relay on LoRa that had missed that epoch sent 3.5 s into the fleet's run (`finds/crossing/upgrade-lets-a-stray-overlap-the-fleet`).
That could reach open cells, which is worse than a lost run. So a run now grows by no more than the silence with which the next begins, and slow radios cross once. To lift that, a class would need a mark that says which release placed its epochs.

# A long `floor` with a fifth of its frames lost aborted half of its runs

**Found by** a model, which played the example `phases` on poor links. The share of runs was first put at a quarter, from 8.

**Cause.** Each phase had time for the crossing that is expected where one link in seven fails and no relay is down. Most of the rovers that aborted had the motion, and no word of a quorum.

**Fix.** Every phase that crosses the fence has time for two crossings.

A longer run must not take a further period, since that would renumber a fleet's runs. So the lengths of 0.5.0 still set the period, and a run has the longer ones wherever they fit. `Room` in `fleet/lengths/fenced.rs` is that choice.

We played `phases --floor-fence --ground straight --loss 0.2 --down 0.02 --fleets 6 --runs 5`:

| | Air | Runs lost, of 30 | Owed rovers that commit |
|---|---|---|---|
| Before | 1.35 s | 16 | 45% |
| After | 1.59 s | 2 | 93% |

**Tests.** `a_long_floor_commits_although_every_link_loses_a_fifth`, which was an expected failure before, and `longer_phases_change_no_period_and_leave_room_for_another_epoch_s_run`.

**Cost.** For 800 rovers on 30 km of `sides`, air goes from 1.67 s to 1.90 s. Slow radios [keep the old lengths](longer-phases-overlapped-the-next-epoch.md).

**Left.** About 3% of such runs were still lost, since [the count was slow](the-count-dropped-votes-on-poor-links.md).

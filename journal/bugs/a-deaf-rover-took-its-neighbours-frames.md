# With no fence, a deaf rover took most of its neighbours' frames, and runs aborted

Found in 0.4.0 by the search, once it [played faults that last](../../docs/internals/checking.md#search). It had healed every fault before it asked for progress.
With `--lasting --orders --epochs`, 300 seeds made 9,808 of 9,897 commits on `one-speaker`. In a typical run one rover committed, and the rest ran out of time.

**Cause.** A deaf rover's table always differs, so its neighbours wanted to send entries to the end of the run. The votes had one frame in four, and the decision none once it was no longer news.

**Fix.** A neighbour that has shown no entry but its own for as long as a silent one is remembered counts in one lap of eight. The same seeds make 9,888 commits.

**Tests.** `a_deaf_rover_costs_a_bare_quorum_no_commit`, which failed without the fix, and `the_others_make_progress_while_some_stay_deaf_mute_or_dead`.

**Cost.** A rover that hears again in mid-run waits up to seven laps for its first entry.

**Wrong lead.** On the fence, whole camps went unheard in some runs with a mute relay. The search's mute station could replay another's frame, and rovers that heard a far relay rightly shut their gates. A lasting fault now replays nothing.

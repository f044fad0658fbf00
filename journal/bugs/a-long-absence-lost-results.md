# A rover that was away for long did not learn what it had missed

**Found by** reading, and by an independent test of the core and the clients.

**How it showed.** With no fence, a rover that was off for six hours never got an order to all that its sender called `delivered`. On a fence, one that was off for 799 runs and then started twice learned 31 of the last 501 results.

**Cause.** With no fence, an ask was one bit for each of the last 32 runs, and nobody kept more. On either carrier, a start sought results back to its first record, but looked for that only among the last 768 runs. After the first start had saved anything, the second found no record from before the absence, and took the rover for a new one.

**Fix.** With no fence, results are now kept for 768 runs too. An ask names a run by its age, and has a bit for that and each of the 21 before it, so it is no longer than it was. Half of the asks begin at the latest run that is lacking and half at a random one, so runs that aborted everywhere block no others, also for a rover that restarts in every period. A station gives an old run up after 24 commits that brought it nothing. It takes at most 128 results in a run, since they wait for that run's write.

At first every station held all 768 in memory, which broke the test of flat memory. It now holds 32. When a neighbour asks for older ones, the run's last write reads up to 64 back from the store, and they stay for as long as they are asked for.

A start asks the store for its first record of all.

**Tests.** `with_no_fence_a_delivered_order_to_all_reaches_rovers_that_were_off_for_days` and `a_rover_that_was_off_for_longer_than_results_are_kept_seeks_them_all_though_it_starts_twice`.

**Cost.** It is a change of the frames. With no fence a rover holds about 200 kB more for a census, after a start and while it passes on old results. After a restart it spends spare frames on old aborted runs for 24 runs.

**What is left.** A rover that is away for over 768 runs, which is five days, still misses an order to all from before those. It is among that order's `unconfirmed`.

**Two tests then failed in CI.** A start now read 768 results, so damage to any of them stopped it. Beyond the last 32 it is again told only when that result is asked for, and `a_stalled_read_…` is unchanged. The test of an export with a gap kept its rover away for 44 runs, which now leave no gap. It stays away for 780, with the same assertions. No second reader has seen either change.

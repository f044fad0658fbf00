# On a fence, missed results were still unlearned after 20 calm runs

**Found by** an independent test of the core under stacked faults, in 11 of its 18 fenced plays.

**Cause.** Two were mended, and the [third](#left) is open. An ask named one stretch of runs, and a rover cannot tell a run that aborted everywhere from one that it missed. So each such stretch held up all before it for four runs, and again after each restart. And a run delivers 1,500 bytes for the whole fleet, of which a census result took about 220: JSON, padded to the longest digits, under a seal of its own.

**Fix.** An ask also has a bit for each of the 40 runs before its stretch, in what the entry leaves of its frame. A run's results share one seal, and go in binary: nine bytes for any number, boolean or null, and two for a built-in name.

**Tried and dropped.** Writing each name once in a batch. The names in `sites` and `vote` are values, so the length would have told a stolen relay when they changed.

**Tests.** `scattered_results_are_learned_together_though_runs_between_them_aborted_everywhere` learned one of eight without the fix. `missed_results_are_learned_through_an_epoch` has 0.7.0's limit of 4 runs again, and took 8 without it.

**Cost.** No air time. An ask takes up to five bytes more in the gather, and six before a motion.

## Left

Seeds 41 to 43 of that test end with no fewer results unlearned than before. Theirs have 40 items, and take about 1,100 bytes even now, so a run delivers one for the whole fleet. The oldest ask goes first, and each of the 3 to 6 wiped stores of a play asks for 32 results, which all others wait behind.

A result that is mostly text is no shorter, so one of 16 KiB still takes four runs. Parcels that bring it in one would add 0.6 s to every run.

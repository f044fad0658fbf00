# A take-back with the same period can start inside the run before it

**Found by** a reading of [the fix for unequal periods](a-take-back-cut-into-the-run-before.md), and played by an independent test of epochs, by a model.

**How it showed.** A fence of 17 relays had a period of 2 s and a run of 1.7 s, on the real clock. An epoch changed `save_ms` from 200 to 198, which put its runs off by 0.9 s. It began, and was taken back by hand.
`rekey` accepted that at every station, and the first run started 0.2 s before the last frames of the run before. In one of two plays, on a loaded machine, that run left out a rover and called three live relays down. In the other it counted all.
Plays in which the first run started within the last silence, or later, lost nothing.

**Cause.** The take-back had the timing of the epoch that it follows, so `keep_time` gave it that epoch's calendar. `Hazards::of` looked for a cut only where the two periods differ.
With `--taken-back-has-begun`, `provision` looked for a part of the period that neither epoch has used, and there was none.

**Fix.** If the first run could start inside a run of an epoch that is taken back, `provision` puts every run off by one whole period. The take-back keeps its part of the period, and no schedule depends on a run's number, so the air is shared as before.
`--taken-back-has-begun` now gives the same calendar [if the timing is the last epoch's](a-take-back-shared-air-with-the-begun-epoch.md), and `rekey` refuses a cut whatever the periods are.

**Test.** `a_take_back_with_the_same_period_keeps_clear_of_the_run_before`. Without the fix its first run was seen to start inside the run before. Its control is `a_take_back_whose_period_holds_two_runs_keeps_clear_of_the_run_before`.

**Cost.** On a fence whose run takes over half of its period, such a take-back waits for up to one period before its first run. A station that has missed both epochs then has other run numbers, so it needs `--catch-up`, as `provision` says.

**An attempt that lost,** in 32582e2. At first only `--taken-back-has-begun` moved the runs, and `rekey` refused the cut without it. That spared the cost where the epoch had not begun.
But it refused take-backs that follow the manual, such as that of an added rover in `the_tally_of_a_rover_that_only_a_taken_back_epoch_had_is_kept`.

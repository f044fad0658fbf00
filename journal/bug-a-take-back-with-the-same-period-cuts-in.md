# A take-back with the same period can start inside the run before it

**Found by** a reading of [the fix for unequal periods](bug-a-take-back-cut-into-the-run-before.md), and played by an independent test of epochs, by a model.

**How it showed.** A fence of 17 relays had a period of 2 s and a run of 1.7 s, on the real clock. An epoch changed `save_ms` from 200 to 198, which put its runs off by 0.9 s. It began, and was taken back by hand.
`rekey` accepted that at every station, and the first run started 0.2 s before the last frames of the run before. In one of two plays, on a loaded machine, that run left out a rover and called three live relays down. In the other it counted all.
Plays in which the first run started within the last silence, or later, lost nothing.

**Cause.** The take-back had the timing of the epoch that it follows, so `keep_time` gave it that epoch's calendar. `Hazards::of` looked for a cut only where the two periods differ.
With `--taken-back-has-begun`, `provision` looked for a part of the period that neither epoch has used, and there was none.

**Fix.** `rekey` refuses every cut, and names `--taken-back-has-begun`. Where the period stays the same, that option now keeps the part of the period that the take-back has without it, and moves the run numbers by whole periods until no run cuts in.
No schedule depends on a run's number, so the air is shared as before.

**Test.** `a_take_back_with_the_same_period_keeps_clear_of_the_run_before`, seen to fail without the fix. Its control is `a_take_back_whose_period_holds_two_runs_keeps_clear_of_the_run_before`.

**Cost.** Such a take-back waits for up to one period before its first run. A station that has missed both epochs then has other run numbers, so it needs `--catch-up`, as `provision` says.

**An option that lost.** `provision` could always move the numbers. But it does not know whether the epoch has begun, and every station that was away would pay that cost for nothing.

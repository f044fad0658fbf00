# A take-back with the same period can start inside the run before it

**Found by** a reading of [the fix for unequal periods](bug-a-take-back-cut-into-the-run-before.md), and played by an independent test of epochs, by a model. It is open.

**How it showed.** A fence of 17 relays had a period of 2 s and a run of 1.7 s, on the real clock. An epoch changed `save_ms` from 200 to 198, which put its runs off by 0.9 s. It began, and was taken back by hand.
`rekey` accepted that at every station, and the first run started 0.2 s before the last frames of the run before. In one of two plays, on a loaded machine, that run left out a rover and called three live relays down. In the other it counted all.
Plays in which the first run started within the last silence, or later, lost nothing.

**Cause.** The take-back has the timing of the epoch that it follows, so `keep_time` gives it that epoch's calendar. `Hazards::of` looks for a cut only where the two periods differ.
With `--taken-back-has-begun`, `provision` finds no calendar that keeps clear of both epochs, and asks for another `period_s` or for `--share-air`.

**Test.** `known_issue_a_take_back_with_the_same_period_keeps_clear_of_the_run_before`. It compares the calendars that `rekey` has accepted. Its control is `a_take_back_whose_period_holds_two_runs_keeps_clear_of_the_run_before`.

**Cost.** The take-back's first run can leave rovers out. They keep their inputs, and the next run counts them. No fix has been tried.

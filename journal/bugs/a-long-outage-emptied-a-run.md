# After a long outage, a calm run counted nobody

**Found by** an independent test of the core and the clients.

**How it showed.** No run committed for 130 runs. The next was saved and aborted. The run after that was calm, and committed with a count and a sum of 0.

**Cause.** An entry names its rover's last commit by how far that lies behind its book, in seven bits. The aborted run moved the book 131 runs on, so every entry named no commit. A rover that has ever restarted must show a commit from its own term, and none could.

**Fix.** The value that named no commit is now followed by a second number, which holds a lag of up to 31 bits. That also covers the numbers that an epoch skips. Only an entry that has no room for it still names no commit, which costs that rover one run.

A claim had the same fault. It says for how many runs after that commit its log has the row, up to 63. So if the power failed in the first run after ten hours with no commit, the next run counted nobody either. At first we had its top 16 values count back from the run under way. An independent test of the fix showed that this lost outages of 48 to 63 runs, if the power then stayed off for 16. Now three count back, and one says that the owner entered the run of the rover's book. A rover that missed that motion and stays off for longer still sits out one run.

We did not let an owner vouch for its term with one bit. The book that a run builds on need not descend from the rover's own, so the drafter needs the true run.

**Tests.** `a_run_that_is_saved_and_aborted_after_a_long_outage_costs_the_next_no_member` and `an_entry_names_its_commit_however_far_that_is_behind_its_book`.

**Cost.** It is a change of the frames, but no frame or run is longer. An entry that names no commit takes one bit more.

**A longer outage.** After 130 runs with no commit, a power cut in the next, and 20 runs with no power, one run still counted nobody. The two lags and the claim took 65 of an entry's 64 open bits. It [now has 80](../owing-a-restarted-rover-its-run.md) where the period holds two runs. `nor_does_one_after_a_longer_outage_that_a_long_power_cut_follows` was an expected failure before.

# An older snapshot took the cell

**Found by** the search, in seed 40 of `--cells --orders --epochs`. Every relay had lost its store, runs had been missed, and the first sound run aborted with `fetching-book`. The judge had been given an excuse for that run.

**Cause.** The guess on record was that a snapshot needs two runs to come from a rover. It had 249 bytes. But the rovers of one cell had three different ones, and the listener gave the cell to the rover that wanted it most. Their urgency had two grades for a snapshot's age, so after two missed runs all were alike. An older one arrived, and the acceptors could not build on it, since an entry named a newer.

**Fix.** The listener reads which snapshot each entry names, and passes over any rover that would bring an older one than another in its cell. The grades are gone, and so is the excuse.

Of 300 seeds with no excuse, the calm runs made 98.7% of their commits before, and 99.6% after.

**What is left.** Two of those seeds still lose the run, for another cause. One relay alone has the newest snapshot, and has turns for 10 or 11 of its 12 pieces. A rover's copy arrives too, but must not be taken, or the commit would show posts that a rover was on. Turns for any lone relay would be a round of the fence for each piece: a third more of the gather on a short fence, and several gathers at full size. The next run commits. `known_issue_it_takes_that_of_the_one_relay_…` shows it.

**Cost.** None. **Tests.** `the_first_run_after_an_outage_and_the_loss_of_every_store_…`, and that seed.

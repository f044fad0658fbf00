# An added rover missed its first run

**Found by** an independent test of the known bugs. The manual had been changed to allow it.

**Cause.** The guess was that new hardware only listens until it hears its epoch. But it spoke, and its claim was granted. Only the folders of a fleet's first epoch said that they had never run. So an added rover took its empty store for a lost one, and such an entry does not count.

**Fix.** The folder of a rover whose id is new says so too. One that replaces hardware does not: it has a row to recover.

With no fence, new hardware must still hear its epoch before it speaks, unless its folder was made with `--wait`.

**Cost.** None. **Test.** `an_added_rover_is_counted_in_its_epoch_s_first_run`.

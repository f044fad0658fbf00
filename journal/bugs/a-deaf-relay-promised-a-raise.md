# A deaf relay promised a raise that it never heard

**Found by** `search --lasting --orders --runs 4 --cells`, which failed 4 of the 2,000 seeds from 7000000. In seed 7000049 one rover was left out of every run while a guard was deaf.

**Cause.** The guard's answer stated the headroom of its cover. Its listener asked for the least raise that would do with that, the guard never heard it, and the cell came out too small. Every run repeated the mistake, so a deaf relay did more harm than a dead one.

**Fix.** A relay that heard no verdict in its last run states no headroom. None of those 2,000 seeds then failed, on a build that crossed every fence twice. A later build failed one, [for another cause](a-mute-listener-jammed-the-root.md).

**Test.** That seed, in `ailing_relays_keep_no_rover_out_for_long`. It fails without the fix.

**Cost.** None.

**Left.** The run in which it goes deaf. Its listener learns that in the first round of raises, and a larger raise would need a third round, of 12 ms.

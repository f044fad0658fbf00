# On poor links the count brought barely a quorum to the centre

**Found by** a model, as [2 runs of 30 that aborted](phases-too-short-for-poor-links.md) on 30 km of straight `floor`, with a fifth of all frames lost and 2% of the relays down.
Those seeds no longer showed it. `phases --floor-fence --ground straight --loss 0.2 --down 0.02 --runs 5` lost 3 runs of 160, with the seeds 0 to 31: in 15, 27 and 30.

**Cause.** In the run that we traced, every relay had the motion, but the centre heard of 408 endorsers of about 780, and needed 421. A good run brought 486.
The set takes eight frames, and a relay sends the one with the most news. What it had sent once was no news, so a frame that was lost waited until the relay had nothing else to say. On a long fence that moment never comes.

**Fix.** An id that a relay has sent once still weighs a quarter, until it is sent again or heard from nearer the centre. All three runs then commit.

We tried these weights, with the quorum's check switched off so that the count went on. Each figure is the endorsers that reached the centre, in one run each of seeds 27 and 3:

| An id that was sent weighs | Seed 27 | Seed 3 |
|---|---|---|
| Nothing, as before | 408 | 486 |
| As much as news, until it is heard from nearer | 274 | 363 |
| Half, until then | 388 | 541 |
| A quarter, until then | 534 | 582 |
| **A quarter, until then or its second sending** | 572 | 651 |

**Test.** `the_count_finds_a_narrow_quorum_on_a_long_floor_with_poor_links`, which was seen to fail without the fix.

**Cost.** Nothing. Only what a frame says has changed. On such links the count still misses a fifth of the ids, so a run that needs nearly every vote can abort.

**A wrong guess.** We had put the aborts down to a motion that reached only part of the fence.

# A relay stopped sending entries that no nearer relay had got

Found by a model, which played the test of [a poor antenna](a-weak-relay-dammed-the-gather.md) with other losses. On a straight `floor`, one listener lost about half of what it sent,
or of what it heard. In about one run of 25, up to 28 of 60 rovers were excluded.

**Cause.** A relay sent an entry at most five times, whether or not anyone had taken it. A trace showed the relays on both sides of the poor link sending empty frames from the seventh period to the end of the gather.
The link was too good for the relay behind it to be stranded at once. If that came later, it had nothing left to send the other way.

**Fix.** An entry, or word that a relay is up, stays due until the relay has heard a nearer one send it. Such repeats come after everything else, so they take only room that was empty.

We played `CanyonRecipe` with 60 rovers on 2.5 km and seeds 1 to 6. Each of the two listeners beside the root was weak in turn, for 100 runs. So each figure is the memberships missed of 70,200.
The medium had one seed throughout, so the six fleets met much the same losses.

| Frames lost | Of those it sends, before | After | Of those it hears, before | After |
|---|---|---|---|---|
| 40% | 245 | 0 | 361 | 0 |
| 50% | 495 | 0 | 546 | 0 |
| 60% | 373 | 0 | 179 | 0 |
| 70% | 26 | 0 | 0 | 0 |
| 85% | 64 | 19 | 0 | 0 |

**Test.** `entries_pass_a_listener_that_loses_half_of_its_frames` allows no miss. It was seen to fail without the fix, with 15. The pinned frames were recorded again, since frames that were empty now hold repeats.

**Cost.** No air time, and no frame's layout changes. On 30 km of `floor` with 10% or 20% lost, the example `phases` gave the same shares as before. It took 36% and 9% more processor time, in one play each on a busy machine.

**Left.** The 19 were in two runs of 1,200, and were not traced. A frame can always be lost in every period. Orders still stop after five sends, and then wait for another run.

**Not taken.** Repeating every entry for the whole gather also missed none at 50% on seed 3, but the simulator took a quarter longer there.

**A wrong guess.** We first meant to tune the share of the roll call below which a relay counts as deaf. That could do nothing for one that is heard badly.

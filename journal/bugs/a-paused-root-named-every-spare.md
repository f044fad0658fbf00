# A root that was paused named every spare as down

An independent test of the tools, by a model, saw it once. With 8 rovers under `--chaos 0.1`, the listener at the centre was paused for an instant. `relays_down` then named all 28 spares, of which 22 were up, and `check` failed.

## Cause

That listener was the root. It slept through the spares' greetings and the part of the gather in which its neighbours passed them on, and a relay sends an item only so often. The root woke in time to draft, and took its own deafness
for the silence of others. Its own cell had a quorum and the roll call had told it of every relay, so only the spares were wrong. On a longer fence it would miss far relays and rovers too.

## Fix

A root notes when it hears any frame in its gather. If a silence was long enough to hold every sending of one item, it leaves the motion to the second attempt, as it does for a gap in a loop. A second root or a deputy leaves it to the other deputies.
That changes what its frames say, and not when it sends them.

We did not choose to name a spare only on a witness's word that it was missing. The same root would then have left out the six that were down.

## Tests

`a_root_that_sleeps_through_the_greetings_and_the_gather_names_no_spare_that_is_up`, `nor_does_one_that_wakes_at_any_slot_of_the_gather` and `nor_does_a_second_root_or_a_deputy_that_sleeps_through_its_own_gather` in `crates/sim/tests/sim/roots.rs`. Each failed without the fix.
On real processes, a pause of the root through the parcels and another through the gather named all 28 spares before the fix, and none after it.

The model check plays only a few slots of a gather, so it now gives noise in the others. Its roots then draft as they did, and its quick case on the fence has the same 10,205 states with the fix and without.

## Cost

A run whose first root is deaf for a period has only its second attempt. A motion too long for one spread is still left to finish.
With the first root dead, and the second and two of its deputies asleep, the run of the test aborts where it gave a wrong list.

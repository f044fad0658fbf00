# `relays_down` left out a dead relay whose neighbours were cut off

Known from the fault tests, and shown by an independent test of the core, by a model, as `known-20-relays-down-misses`.

**Cause.** Only word that a relay was down travelled to the root, so silence read as up.

**Fix.** Word that a relay is up travels instead, from every relay that heard of it in the roll call. The root names all the others.

**Test.** `a_dead_relay_is_named_although_its_neighbours_are_cut_off_after_the_roll_call`.

**Cost.** A byte for each relay in the gather: three periods of the 67, for 512 relays.

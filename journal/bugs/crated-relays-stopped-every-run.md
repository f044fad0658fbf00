# Relays that were still in their crates stopped every run

**Found by** an independent test of the hiding, by a model, as `move-to-a-floor-beside-stops-every-run`. After `fleet move` to a floor 250 m beside the old one, every run aborted until the new relays were up. In our own sweep, 10 of 42 moves did so, up to 800 m aside.

**Causes.** To the old relays, the new row of listeners looked like a flood. They left the waves for a detour round it. But a frame names at most 24 relays as down, so they did not agree on the detour, and jammed each other.

With that cured, up to 15% of the old floor was still unserved. A cover stops at each open listener of its colour, even one in a crate, so old cells had come to need the new guards.

**Fix.** A stretch of listeners that are down gets no detour if one unbroken row of live ones passes within reach of all of it. The waves go along that row. Neither of a real flood's two shores counts as such a row.

If the old floor would still lose over 1%, `fleet move` gives the new cells colours of their own. The repeat drops the colours that are then unused.

In a sweep of 52 moves, from floors of 0.6 to 9 km and before the rule for shores, 51 then counted every rover with none, a quarter or half of the new relays up. The last counted 95%.

**Tests.** `a_floor_is_counted_beside_another_whose_relays_are_all_down`, and `every_rover_is_counted_while_the_relays_of_a_floor_beside_are_in_their_crates`.

**What failed.** At first a shore did count. On a bend it can curl round a flood without leading to the other shore, and floods of 1.5 km then lost one run in 64. We saw that as we measured the air time again, and `a_shore_that_curls_round_a_gap_flanks_it_only_if_there_is_no_other` now pins the rule. The search for a whole run that shows it found only floods that cost rovers with or without this fix: `known_issue_nor_does_any_flood_on_another_winding_floor`.

**Cost.** Such a move can double the colours, and nearly the air time, until it is repeated. It never lengthens the period for that.

**Left.** A crew that fences a side canyon from its far end makes a real gap. Once the far half has the root and just reaches the old fence, its naming crosses that gap and the entries do not. Runs then abort until the crew has come within about 1.5 km.
`known_issue_so_it_is_while_a_side_canyon_is_fenced_from_its_far_end` shows it, and `fleet move` asks the crew to work outward. A floor that leaves the old one at a slant can also fail its trial, and that move is then refused.

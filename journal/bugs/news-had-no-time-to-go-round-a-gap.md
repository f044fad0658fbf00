# News had no time to go round a gap in a fence that was still whole

Found by an independent test of the core, by a model. With one gap in a loop of 15 km, 15 of 91 connected rovers lost every run (`loop-fence-one-break`).
With two relays down in a hairpin, 9 of 94 rovers on served floor were excluded from every run (`roll-call-misses-a-live-guard`).

**Cause.** Every phase that crosses the fence was sized for the way from the centre with no gap, which on a loop is half of the way round.
And word of a guard had four periods, where it needed five hops against the order of the turns.

**Fix.** The map tries a gap at up to 256 places, and the crossing is at least the longest sweep that one leaves, and a quarter more. A roll call has eight periods. Both cases then lost nobody.

**Tests.** `one_gap_anywhere_in_a_loop_costs_no_rover_that_is_away_from_it`, and `every_rover_is_counted_whose_cell_has_its_guards`.

**Cost.** The three roll calls take 13 ms more for 800 rovers on 30 km. A loop's run is longer by its detour.

**Not mended.** A rover cannot learn of a live guard that it does not hear, and that lies beyond a break. It must take that guard to be down, though `check` and `plan` count it as up.

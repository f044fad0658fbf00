# The guards between two floors were always called down

**Found by** an independent test of a survey's work by the manual, by a model, as `joining-guards-are-called-down`. With floors 7 km apart and every relay up, each result named 12 of 47 relays in `relays_down`, and `status` sent the crew to mend them.

**Cause.** Word that a relay is up came only from a listener that had heard it in the roll call. These guards are beyond the reach of every listener. Their battery levels were missing for the same reason.

**Fix.** A guard that is on no roll puts its own word and level into the gather. If it is dead, deaf or mute, that word does not arrive. `status` takes it to be down, and not merely cut off, if a relay in its reach was heard of.

**Tests.** `a_guard_between_two_floors_is_named_as_down_only_if_it_is` and `a_guard_between_two_floors_tells_its_battery_level`. Both failed before the fix.

**Cost.** None. The gather had a place for each relay already.

## One level still never came

The test of levels had broken and healed under unrelated changes, so it was played at other distances. On the reference radio, with floors 7, 9 and 13 km apart, one guard told no level in 32 runs. At 8 km, which the test had, all did.

A relay passed on a level as it does a rover's row: only if it had heard that from further out than itself. A level now passes outward too, as word of a relay does. That rule hides where a rover is, and a relay's place is public.

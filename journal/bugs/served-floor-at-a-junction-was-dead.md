# Rovers on floor that was proved served were never counted

**Found by** an independent test of the air, by a model, as `served-floor-at-a-junction-is-dead`. Two canyons crossed, and `plan` said that it served all of the floor. With no fault, three rovers
60 to 240 m up one arm were excluded from every run, with no alarm. Release 0.3.0 counted them.

**Cause.** Since [listeners have salts](a-replayed-run-maps-the-rovers.md), a rover contends only where it has heard the listener itself in the roll call. That was in a turn, and two relays may
share a turn where only a rover hears both. The proof asks whether the listener's echo reaches the rover, and knows nothing of turns.

**Fix.** A roll call ends with a slot for each colour, in which those listeners say their frame again, as far as they echo. So the salt, and all that the listener knows of its guards, come by the path that the
proof covers. A spare hears its listener in the same way. The slots are taken from the eighth period, so every run is as long as it was, and a fence that is laid needs no change.
The first period now runs outward, so that the root's name still has four whole periods in that direction.

| Option | Verdict |
|---|---|
| Have the proof ask for a clear turn | Not built. A fence that is laid would keep its dead floor |
| Forbid such collisions | Not built. It lengthens the period, which can renumber a fleet's runs |
| The salt in each echo of the entries | Not built. With spares, the polls need the salt of a later roll call |
| Pass salts on from relay to relay | Not built. It takes 8 bytes for each listener in each frame |

**Test.** `rovers_are_counted_where_they_hear_the_turn_of_none_of_their_listeners`, with spares and without. It was seen to fail without the fix.

**Measured** by the example `phases`, with `--ground junction --rovers 100 --km 6 --fleets 8 --runs 12`. With 5% down, 99.57% of the rovers were owed a run: 99.53% were members before, and 99.57% after.
With 15% down, 90.02% were owed one: 89.91% before, and 90.02% after. As many committed.

**Cost.** No air time. A roll call loses one slot of turns for each colour, which was less than a period on each of 160 grounds.

**The turns are proved too.** A rover still needs some one relay's turn to hear the motion and the decision. At first the proof did not ask for that, though 20,000 places drawn from each of those 160 floors all heard one.
It now does, and `plan` names any floor that hears none as not served. `a_place_between_two_relays_that_share_a_turn_hears_neither` shows that the new rule can fail, and `floor_from_which_a_rover_may_speak_…` that the proof applies it. No laid fence has failed it, so `plan` adds no relay for it.

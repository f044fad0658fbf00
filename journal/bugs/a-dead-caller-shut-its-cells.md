# A caller that died after the roll call shut its neighbours' cells

**Cause.** A listener chose its callers from the roll call, which begins 80 ms before the orders. Under the plain rule it needs both to acknowledge.

**Fix.** Every station speaks twice in the raises, so one that was silent there is the last to be asked. That leaves the 20 ms or so from the raises to the acknowledgements.

| Not taken for the rest | Why |
|---|---|
| Order another in its place | Only its acknowledgement may be lost, and two stations would then call as one, which breaks the law |
| Open with one caller, and count the dead one among the k | Lost orders would then count as failures too. Hiding comes first |

**The rest.** A listener now orders three callers, each to a place of its own in the law, and opens once two have acknowledged. The law holds for any of them alive, and no cover of the three is counted on.
With 5% of the stations dying in mid-run, twelve runs count 100% of the rovers, where they counted 98.3%.

**Cost.** 58 relays for 54 on 3.75 km, and a poll that is 9% longer. A standing fence keeps its two callers, since it has no covers to spare for a third, and a theft must not become a change of the fence. An independent test found that it then kept them for good, so `plan` now states `spare_caller` (`finds/crossing/plain-fleet-never-gets-the-planned-caller`). A stated `k` other than 2 has no spare either.

**Tests.** `a_caller_that_dies_just_after_the_roll_call_shuts_no_cell`, `nor_does_one_that_dies_as_it_is_ordered`, and `rovers_are_counted_with_stations_down_or_dying_…` at 99%. The last two failed without the third caller.

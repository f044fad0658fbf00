# Orders went in every other run while an announcement spread

**Found by** the project's fault test of 96 rovers, which ended with 12 orders queued.

**Cause.** A rover's parcels carried one thing in a run. One that had an announcement or its answer for the fence gave that every other run, and so did a parked rover, which needs no parcels.

**Fix.** They share the parcels. The orders go first, twice if there is room, and the announcement takes the turns after them. Polls with spares have turns left over for that, and a fence with no spares gets one more.
Only what a frame says changes: the rover speaks in the same slots either way.

**Test.** `every_run_carries_an_order_while_an_announcement_spreads`, which was an expected failure before.

**Cost.** With orders and no spares, the parcels may take a turn or two more. Where a run is [cut short](phases-too-short-for-poor-links.md), orders that fill them still take turns with an announcement.

**A regression.** At first the orders went even while the fence lacked the announcement, which could leave that one parcel a run. An independent test of the fixes, by a model, saw a long one miss its first run, as `orders-starve-an-announcement`.
Until the fence has it, orders now go only if they leave it five parcels a run, which is more than `rekey` counts on. Its test is `a_long_announcement_is_in_time_although_its_rover_has_long_orders_waiting`.
A first version of that test passed without the fix, since its run was cut short, and there the orders had always waited.

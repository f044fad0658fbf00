# After the relays restarted, a camp handed back one old result a run

**Found by** an independent test of the core, by a model, as `missed-results-expire-after-relays-restart`. A rover was off for 24 runs, and the relays restarted just before it came back. It never learned 6 of those results, though every neighbour had them.

**Cause.** Relays keep results in memory, so rovers hand them back in parcels. A rover filled all its parcels with one result, however short, and chose that at random. In a camp one rover has the parcels of every cell. So one result came back in each run, while the oldest was forgotten.

**Fix.** A rover sends one result after another, until its parcels are full. The oldest goes first, unless it is too long for them. The rest follow from a random start, so that rovers in many cells still bring different ones.
The same tester saw that orders win the parcels, so that steady orders would stop all this. A rover with orders now hands results back in the parcels that its orders leave.

**Tests.** `rovers_hand_results_back_to_relays_that_restarted_before_any_is_forgotten` and `orders_in_every_run_leave_room_to_hand_results_back`. Both were seen to fail without the fix.

**Cost.** Nothing on the air. Where one result nearly fills the parcels, all cells now bring the same one, so they come back at one a run, each before it is forgotten. A result that is longer than one cell's parcels still needs several cells or runs.

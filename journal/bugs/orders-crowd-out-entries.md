# Orders kept entries from the root, and a large state took hours to hand back

Found by independent tests of algorithms and of the brief's size, by a model. On a `floor` fence thirteen long orders aborted 98 runs of 100 (`long-orders-crowd-out-entries`),
and a short order at every rover excluded a third of them (`many-orders-exclude-rovers-on-a-floor-fence`). After the relays restarted, a state of 60,000 bytes cost 24 runs (`large-state-slow-to-hand-back`).

**Cause.** The gather was sized for two thirds of the inputs, with no memo, bid, lag or state. Four bundles of any size went before entries. A cell had one parcel, whatever the book's length.

**Fix.** The gather has time for every rover's longest entry through one relay, for the orders and for the state. Entries go first, and then bundles from the best bid down.
A cell's parcels hold a third of a motion. Both cases with orders then counted every rover in every run, and the large state cost no run.

**Tests.** `everyone_is_counted_with_every_field_order_and_camp_at_its_largest` plays 24 seeded fleets, and `a_large_state_is_handed_back_at_once_from_along_the_fence_and_soon_from_one_camp` has the state.

The first of them found one more fault. Of equal bids a listener gave its parcels to the last that it had heard, and the root wanted the greatest id, so a run could carry no order. Both now go by id.

**Cost.** For 800 rovers on 30 km a gather takes 229 ms where it took 96, and the parcels 24 ms where they took 3.

# A copy of a rover overfilled the room for orders

**Found by** an independent test of the core and the clients.

**How it showed.** With two live copies of a rover on a fence, up to 15 of 100 runs carried 94 bytes in a room of 64. They had the order of the copy that was not counted.

**Cause.** The deputies took the bid, which says a bundle's size, from the entry that they kept, and the bundle by its sender's alias alone.

**Fix.** A bundle travels to the deputies with four bytes of its row's hash, and is used only with that row. Comparing the bids, as gossip does, would have let one in 16 through if the sizes were alike. Relays see the row anyway, so they learn nothing.

**Test.** `a_motion_has_no_orders_of_a_copy_whose_entry_was_not_kept`.

**Cost.** A parcel of orders has four bytes more. The motion and the timetable are unchanged.

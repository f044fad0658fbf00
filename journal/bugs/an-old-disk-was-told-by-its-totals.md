# An old disk was told by its totals

**Found by** independent tests of the clients and the operator's tools, by a model, at 89fbf0b. Cases: `correction-applied-twice`, `lost-input-called-counted`,
`order-dropped-after-a-stall`, `withdrawn-order-after-a-restore`.

**How it showed.** +40 and -40 made a backup look current, so the -40 was `lost` and came off twice. One +1 stood in for another that no run counted.
The other way round, a card that stalled for three runs was taken for a backup, and its order was given up. And a backup brought a withdrawn order back.

**Cause.** `disk_was_old` compared values. Orders had a rule of their own, by runs, which a rover broke by entering runs while its writes hung. Nothing outside the
store showed a rollback across which no run counted the rover.

**Fix.** A rover enters a run only once the end of the one before is on its disk. A sound disk has therefore entered its row, or the row is the very next run's, of its own term,
with its own values. Any other disk is old. `identity/own-entry` has the count of writes, so a store that is put back is known at the start, and its open orders become `unknown`.
It also lists the inputs in the tally by session and serial, and fates are read from that.

Inputs that cancel could still hide an image of the whole machine, [until the entry was saved first](inputs-that-cancel-hid-an-old-image.md).

**Test.** `inputs_that_cancel_do_not_make_an_old_disk_look_sound`, `an_equal_input_does_not_stand_in_for_a_lost_one`, `a_disk_that_stalled_is_not_taken_for_an_old_one`,
`a_withdrawn_order_does_not_come_back_with_a_backup`, and `search --own-entries`.

**Cost.** A rover whose outcome is not saved by the time that entries close is excluded from that run. The ledger is up to 64 sessions of about 13 bytes longer.

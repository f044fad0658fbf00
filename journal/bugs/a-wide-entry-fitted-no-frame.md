# With no fence, wide readings fitted no frame and every run aborted

**Found by** an independent test of algorithms, orders and rovers alone, by a model, at 89fbf0b. Case: `wide-entry-stops-the-fleet`.

**How it showed.** Eight rovers with 13 legal readings of 31 bits aborted every run, for good. One such rover aborted three runs in four for everyone.

**Cause.** The least body of a frame was a constant, 66 bytes, said to hold the widest entry. That needs about 110. The writer dropped the end, and every
listener discarded the row.

**Fix.** The least body follows from the class's `entry_bits`, plus what a frame spends on one entry. A radio that cannot send it is refused when the class
is checked, as before.

**Test.** `everyone_is_counted_with_every_field_at_its_largest`: 30 seeded fleets with 11 to 16 fields, on all three schedules. Without the fix the packer's
room underflows.

**Cost.** None for the census, whose entries fitted. Small fleets with wide fields have longer frames.

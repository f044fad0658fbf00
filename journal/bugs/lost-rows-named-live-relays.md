# Lost rows named live relays as down

**Found by** independent tests at full size.

**Seen.** A run that lost one side's rows also named up to 100 live relays in `relays_down`, and would have sent a crew to each.

**Cause.** Word that a relay is up travels as a row of the gather, and is lost with the others. The proposer named any relay whose row it lacked, even with that relay's own entry in hand.

**Fix.** An entry as a voter is proof too. It travels in a block of its own, at a bit a station. It says whether its relay has moved, since such a one must still be named.

**Cost.** None. The entry had bits to spare.

**Test.** `relays_whose_rows_are_lost_are_not_named_as_down`.

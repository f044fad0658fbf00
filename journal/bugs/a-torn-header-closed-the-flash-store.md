# A torn header closed the flash store

`ekv` says that no loss of power corrupts it. Its source suggested that this holds only if each call of `write` is whole. A chunk's header is a mark, a length and a CRC,
in two words. A header with no mark ends the page, but one with a mark and a wrong CRC is reported as corruption. NOR flash programs one word at a time.

`firmware/tests/flash.rs` tears every word and erasure of 16 saves. With words programmed in order, 31 of those cuts left a store that did not give a whole save back, or took no other.

`Nor::write` now programs from the last word to the first, and that one in two steps, with the mark last. The nRF52840 allows two writes of a word. No cut fails now,
and the order that failed is the test's control. Turning the CRCs off was rejected, since a torn length would then be believed.

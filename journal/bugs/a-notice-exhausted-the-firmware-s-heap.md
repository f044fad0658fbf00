# A notice exhausted the firmware's heap

**Found by** `firmware/run --away`, while other fixes were checked. One rover of 800 had missed a theft. When it had gathered the notice, it panicked with "memory allocation of 79520 bytes failed". A board would restart, gather the notice again, and never catch up.

**Cause.** Pieces of an announcement were in RaptorQ. That library's decoder reserves 1,120 bytes for each symbol, and a symbol has 14. By that figure, a notice of about 2.5 KB needs more than the whole heap, in a fleet of any size.

**Fix.** An announcement of up to 8 KiB, which is all that a notice is sized for, is now in a Reed-Solomon code over GF(2^16). A piece's number is the point at which it is evaluated, so pieces keep their form, and any that are as long as the announcement give it back. Decoding takes little more memory than the announcement. Longer ones stay in RaptorQ, and the firmware does not gather them. Its code has shrunk by 121 KiB.

**Tests.** `any_pieces_that_are_as_long_as_the_bytes_give_them_back`. `firmware/run --mishaps` fails if its small fleet takes half of the heap, as the notice of its take-back did.

**Cost.** The bytes of pieces have changed. Making a piece takes time in proportion to the announcement's length, and decoding in proportion to the square of that. A firmware that misses an announcement of over 8 KiB cannot catch up from its notice.

**Not taken.** A smaller solver for RaptorQ needs the library's matrices, which it exports only with `std`. Decoding at a restart, on an empty heap, would stop at about 2 KB.

One rover of 800 first ran out of heap [for another reason](a-wider-tenure-filled-the-firmware-s-heap.md). With that fixed, it catches up.

# Why the announcement's Reed-Solomon code is our own

`crates/core/src/rekey/polynomial.rs` needs a piece for any of 65,536 numbers, since senders draw numbers at random, and must decode up to 586 pieces. The firmware has about 25 KiB of heap to spare. We read the source of two libraries that build with no operating system:

| Library | Why it does not fit |
|---|---|
| `reed-solomon-simd` 3.1 | Every engine needs four tables of 128 KiB to decode |
| `reed-solomon-erasure` 6.0 | It builds a matrix with a row for every piece that can exist: 65,536 by 586 elements, or 77 MB |

A code over bytes has only 256 pieces, which carry 3.5 kB here. `raptorq` already serves announcements of over 8 KiB, but its decoder takes 80 times their length. So the 80 lines stay.

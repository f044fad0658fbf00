# A wider tenure filled the firmware's heap

**Found by** `firmware/run`, with its default of 800 rovers, while other fixes were checked. The firmware ran out of heap as it closed the run after a loss of power. No release had this.

**Cause.** The fix that keeps a rover's vote between two gaps gave `Gap` a 64-bit number. Its alignment took each station's tenure from 16 bytes to 32. The list was also collected with no known length, so it had room for 1,600 stations: 51,200 bytes of a heap of 211 KiB. CI plays 24 rovers, and did not notice.

**How it was traced.** We first suspected the longer notice, and then the book of the interrupted run. An allocator that listed its live blocks at the failure showed one of 51,200 bytes, and a panic on that size gave its caller.

**Fix.** `Gap` is packed, and the list has its exact length. It takes 21,380 bytes, against 25,600 in 0.10.0. The heap's peak is 186 KiB again, with `--away` too.

**Test.** An assertion at compile time holds a tenure to 20 bytes. `firmware/run` failed four times of four before the fix, and passes.

**Cost.** None.

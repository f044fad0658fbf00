# The firmware filled its flash and its heap

**Found by** an independent test of the firmware's serial line.

**How it showed.** With nearly all of 800 rovers off, and 380 additions a day, the rover stopped saving for good, and 368 acknowledged additions were never counted. With over 1,024 rovers off, it panicked in every run that counted it.

**Cause.** A result is JSON with every excluded id, which is 3.2 kB at night, and the store kept 33 by their count alone. Each start with an input also left a session that nothing erased. The test of 90 days assumed results of 500 bytes and no restarts. The panic came from parsing those ids as JSON values, at 24 bytes each, only to check how deep the result was nested.

**Fix.** The flash holds the list as a bit for each id, and keeps results and aborts within a budget of bytes. It saves no sessions, which only fates need. The check of nesting and the line `result` make no value of the ids.

The firmware had 3 kB of room left for code, so the part of the outbox that sends orders is no longer compiled into it. That frees about 10 kB.

**Cost.** Fewer than 33 results are kept if they are over 700 bytes long without their ids: about 10 that are full of orders. With room for 33 of those, the fullest log fills the store.

**Test.** `the_longest_records_never_fill_the_store`, with 2,000 rovers, the longest keys and a start for each run.

## The code outgrew its flash too

The fixes of 0.16.0 took the code from 686 KiB to 64 bytes over its 704, and it no longer linked. Derived debug output now gives only a type's or a variant's name, which saves 3 KiB. Taking pages from the data would have changed the flash's format.

More room came from the target. Its stock description keeps a frame pointer, and building without one took the code from 701 KiB to 674. LLVM's own switches gave under 1 KiB: more rounds of outlining saved 0.8, and hoisting with register allocation across calls saved nothing. Twenty kinds of `BTreeMap` are another 54 KiB, which nobody has tried to share.

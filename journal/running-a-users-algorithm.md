# Running a user's algorithm

## A reading that was never set

Every field started at 0, so one rover without a sensor would have set the fleet's minimum to 0 and
voted for choice 0.

| Option | Verdict |
|---|---|
| 0 means "none" | An empty battery is the very minimum that one looks for. |
| A second field that says "set" | It takes one of the 8 fields, and two inputs that a run can fall between. |
| Start the ledger at a sentinel | Ledgers, archives and recovery all start from zeros, and 0 is the cheapest value in a frame. |
| Store the value plus one | Built. The protocol is unchanged, and "not set" costs one bit on the air and survives a lost disk like any value. |

The shift is undone before any algorithm or client sees a value, and "not set" becomes `u32::MAX`.
Code that forgets about it then gives an absurd answer at once, not one that is off by one.

A shipped statistic takes its field's kind from the field's name alone. The alternative was to borrow
the declaration of another algorithm in the run, but then `min:depth` would mean different things in
different company, and `check` could not evaluate each algorithm by itself.

## A panic

A user's function runs at the close of a run. A station that died there would fall silent only when
the run had committed, which is what the posts must not learn. So panics are caught. Two choices
followed.

**Abort, or commit with an error in the result?** An error value would keep the census of that run.
But a panic on one station alone would then give two committed values for one run. Aborts need no
agreement, so the run aborts.

**Does recovery end in such a run?** A plain abort would be a trap. When the whole fleet restarts, its
first run has no members, which is the input that a careless function most likely fails on. If that
run ended nobody's recovery, the next would have no members either, for ever. The table was decided
whatever the function made of it, so recovery ends and only the result is dropped.

## A slow function

Catching panics does nothing for a function that is slow enough to make the radio's next plan late. My
first version only warned of that in the manual. Now the function is also called on an abort, on
whatever the station holds, and the value is dropped, so lateness no longer follows the commit. A
running time that depends on the inputs can still show. The cure would be to evaluate on another
thread, with an abort if the deadline comes first; the core has no threads, and that is not built.

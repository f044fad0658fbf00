# A run that was learned over 64 runs later was never streamed, nor were its orders

**Found** by an independent test of the clients, by a model, on 0.3.0: `late-result-not-streamed`.

**Cause.** An event's id remembers which of the last 64 runs had no result. A rover learns a run that it voted for once a decided run
follows it, however much later.

**Fix.** The id also remembers the first run that left those 64 with no result, since the last one with a result. Before the stream passes
a committed run, it looks from there for runs that have been learned. Such an id has a third part. Older ids still work.

**Test.** `a_run_that_is_learned_after_a_long_night_is_streamed_with_its_orders`. It costs one read for each run of such a night.

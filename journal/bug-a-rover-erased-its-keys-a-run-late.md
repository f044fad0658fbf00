# On the real clock a rover erased its keys one run late

**Found by** an independent test of the documented guards on access. A rover on a fence lost power late in run 2, and its disk had the keys of run 1. The virtual clock erases at the start, so no test saw it.

**Cause.** A card syncs one file at a time, and a run has time for a rover's own saves alone if its card is as slow as `save_ms` allows. So [the keys' two syncs were put off](one-sync-a-save.md#what-we-got-wrong) until the deadline, for every card.

**Fix.** The entry's save, which opens the run, shows how quick the card is. If that or any later save takes at most a third of its time, the keys follow at once.

**What is left.** A slower card still erases at the deadline, which is 4 s into a period of 600 s on the demo's fence.

| Option | Verdict |
|---|---|
| Erase at the start on every card | It would leave out cards that meet `save_ms`, which is why the write was moved |
| Move the keys on at the deadline before | Not tried yet, and the cure for every card. The keys' run is also a station's proof of how far its clock has come, so that would first need a field of its own |

**Cost.** None: the same two syncs, sooner.

**Test.** `on_the_real_clock_a_rover_erases_the_last_run_s_keys_in_mid_run`, in `tests/epochs/erasure.rs`, which failed before the fix.

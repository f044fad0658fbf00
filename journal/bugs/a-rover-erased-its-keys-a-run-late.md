# On the real clock a rover erased its keys one run late

**Found by** an independent test of the documented guards on access. A rover on a fence lost power late in run 2, and its disk had the keys of run 1. The virtual clock erases at the start, so no test saw it.

**Cause.** A card syncs one file at a time, and a run has time for a rover's own saves alone if its card is as slow as `save_ms` allows. So [the keys' two syncs were put off](../one-sync-a-save.md#what-we-got-wrong) until the deadline, for every card.

**Fix.** The entry's save, which opens the run, shows how quick the card is. If that or any later save takes at most a third of its time, the keys follow at once.

A slower card then still erased at the deadline, so during a run it had the keys of the run before. Now that write *spends* the keys: it also erases those of the run that has just ended, so the next run has nothing left to erase.
The keys' run is also a station's proof of how far its clock has come, so one byte in the file says that the next run has not been seen to start. Without it a rover that restarted between runs would take its clock to be behind.

Erasing at the start on every card would leave out cards that meet `save_ms`, which is why the write was moved.

**What is left.** In the first run in which a card is slow, or the first after a sleep, the old keys stay until the deadline.

**Cost.** None: the same two syncs.

**Tests.** `on_the_real_clock_a_rover_erases_the_last_run_s_keys_in_mid_run`, in `tests/epochs/erasure.rs`, and `a_slow_card_has_no_key_of_a_run_that_has_ended`, in `crates/station/tests/station/disk.rs`.

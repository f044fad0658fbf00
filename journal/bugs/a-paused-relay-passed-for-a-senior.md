# A paused relay passed for one that had the snapshot

**Found by** an unseen workload of shifts, and again by a sweep of `demo`.

**Seen.** Relays near the middle that paused during the save of one run made the next leave out a fifth to a half of 800 rovers. It showed in the simulator, and never on processes.

**Cause.** Both were at fault.

- **The stages differed.** A fault strikes between two blocks. The stand-in first has a process act on the time at which the clock stands, and the simulator did not. So a process had read the proposal and begun to save it when it was paused, and a simulated relay had not.
- **The core had a bug,** which a real pause a moment earlier would show too. A relay counted as having had the last run's text if it held every piece. But it reads the text only as a later block begins. One that slept through those became the root with an old snapshot, and asked for no retry. The snapshot then took the rows' time in the quick gather.

**Fix.** The simulator tells a station the time before it kills, pauses or copies it. A relay counts as having had the text only once it has read it.

A sweep of pauses found one more. A root that slept through only the voters' entries still proposed, and reported too few relays. What an acceptor has heard of those entries now counts in its merit.

**Cost.** None.

**Tests.** `both_give_the_same_results_when_relays_pause_or_crash_…` plays both stages under the same faults. Before the fix the run after a pause followed run 0 in one, and run 1 in the other.
`relays_that_pause_with_the_proposal_unread_…` and `acceptors_that_sleep_through_the_voters_entries_…` test the core.

# A rover that was out of reach took no input after 256 restarts

**Found by** the project's own [entry on restarts](../a-station-that-keeps-restarting.md), which chose the limit, and shown by an independent test, by a model, at 89fbf0b.
Case: `known-28-restarts-stop-input`.

**How it showed.** A rover that was switched on once a run to take a sample answered `busy` from the 257th on, with no alarm.

**Cause.** Each such start needs a batch of its own in the ledger, and the ledger refused to grow past 256.

**Fix.** The limit is gone. A longer write is better than a sample that is refused.

**Test.** `restarts_across_the_starts_of_runs_take_every_input_at_a_few_bytes_each`. It replaces the test that asserted the limit.

**Cost.** Each such start adds at most 10 bytes to every write, until the rover recovers.

**A flood of keys** is the other way in which a station was known to stop taking input, and is no bug. A key is kept for a day, so a card must hold two days of them, at about 220 bytes each.
No bound on the rate would do better than the full disk does: both refuse, with nothing lost, and the full disk has an alarm.

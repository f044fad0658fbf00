# Damage to the last commit undid it in silence

**Found by** the project's own [entry on one sync a save](../one-sync-a-save.md), which accepted it, and shown by an independent test, by a model, at 89fbf0b.
Case: `known-22-damaged-last-commit`.

**How it showed.** After a power cut and one changed byte, a rover started with no alarm, and was a member without the input that it had acknowledged last.

**Cause.** With one sync, redb cannot tell a damaged last commit from a torn one, and drops both. The count of commits in the store's first page told them
apart, but it was never synced, so a power cut could take it.

**Fix.** Commits have two phases again, and the byte that names the current commit has its guard again, both as in
[0.1.3](../a-store-that-says-when-it-is-damaged.md). Files of format 5 have no guard until their first write. The count stays, since it also shows a copy
that was written over a running store.

We first meant to keep one phase and sync the count, which costs the same two syncs. Two phases won because they also keep a commit from becoming current
before its pages are on the disk, which [another bug](a-failed-sync-and-a-restart.md) needed. Two phases alone leave one bit unguarded after a power
cut, so the test flips that bit too.

**Test.** `damage_to_the_last_write_is_found_though_a_power_cut_took_the_head`. It replaces a test that asserted the old loss.

**Cost.** A run takes four syncs, not two (`a_run_takes_two_saves_of_two_syncs`), and so does every other save take two. At the default `save_ms` of 500 a card
may now take 250 ms for a sync, or 125 ms while clients submit during runs. That follows from the count, and was not measured on a card.

# With `taken-keys` lost too, inputs that were plainly lost were `unknown`

**Found by** a model that read [the changed tests of 0.6.0](../tests-that-changed-in-0.6.0.md). The search had stopped playing an own entry with no log of keys, since 7 of its 100 seeds failed that way.

**Cause.** [The fix for a hidden twin](an-own-entry-with-no-log-hid-a-twin.md) took any input of that time whose key was missing for a possible second taking of the key.

**Fix.** A client that has a session's own answer sends that key no more, and no session takes a key twice. An earlier session's taking cannot have been on the store that answered, so only a backup can have brought it back.
The own entry now notes the latest first run that a backup has brought back. The search plays the old way again, as `--own-entries --without-keys`.

Seed 832181, with four stations, then showed the first bug by another door: a question with a key and no receipt never looked for a twin, and called a counted key `lost`. It does now.

**Tests.** `they_keep_them_when_own_entries_outlive_their_logs_of_keys_too` is the old test, with its seeds. `a_key_alone_is_not_called_lost_if_its_twin_came_back_with_no_log` is the second bug.

**Tried.** Leaving out only the input's own session left 2 of the 100 seeds. So did also trusting a receipt from the ledger's own term, since those inputs were taken during a recovery. Distrusting every backup left one.

**Cost.** One byte in each write, or a few more after a backup.

**What is left.** Of 3,000 seeds from 830,000 with four stations, 42 still have a waiting client hear `unknown`. We did not read them all. Where a backup has brought inputs back and their keys are gone, nothing can tell whether one is the twin.

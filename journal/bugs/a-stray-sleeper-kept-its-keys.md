# A rover out of reach that slept through runs, or ran the firmware, never erased its keys

**Found by** two independent tests, one of the keys and one of the operator's tools. A rover that was switched on for every third run still had the keys of run 2 after run 41. The firmware kept its keys even if it stayed on.

**Cause.** A key that is erased on a wrong clock is gone for good, so a station first wants proof of the time: the fleet's word, or a clock that counts on through two starts of a run. A sleeper sees neither, since each wake is a new step. The firmware took the fleet's word alone.

**Fix.** The rule is now `ClockProof` in the core, and both hosts use it. From the third step in a row with none back, all but the last are believed. So a sleeper keeps the keys from its last wake but one, and a single wrong reading still erases nothing.

**Cost.** A stray sleeper whose clock is wrong at two wakes in a row erases keys that it still needs, as one that stays on does after two wrong runs. The firmware has that risk now too.

A board that restarts for every run [was mended later](a-restarting-board-kept-its-keys.md).

**Tests.** `a_rover_out_of_reach_that_sleeps_through_runs_keeps_no_key_from_before_its_last_sleep` in `tests/epochs/erasure.rs`, and `finds/depot/stray-firmware-keeps-its-keys`.

# A station that slept between runs never erased its keys again

**Found by** an independent test of the documented guards on access. A relay missed two runs, once. From then on it played every run, with its computer off in between. After run 16 its disk still had the keys of run 1, which open every recording since, and it raised no alarm. A rover out of reach did the same.

**Cause.** A station erases no key on a clock that has stepped, until the step is proven. There are two proofs, and this station could have neither.

| Proof | Why it failed | Fix |
|---|---|---|
| It has held that run's motion | A relay is blind, and opens no motion | Word that the run was decided proves it too |
| The clock has counted on through two starts of a run | The count was in memory, so each start began it again | `state/last-step` notes the run of the step |

The note is a hint, like `state/last-run`, and is never synced. A start takes it only if its keys are still before that run, and its disk has seen that run or the next and no later one. So the note of an earlier step cannot prove a new one.

**Cost.** One write of 40 bytes at each deadline while the clock is unproven.

**Tests.** `a_relay_that_has_slept_erases_its_keys_once_it_hears_a_run_decided` and `a_rover_out_of_reach_that_sleeps_between_runs_proves_its_clock_as_one_that_stays_on`, in `tests/epochs/erasure.rs`. Both failed before the fix. The second also holds that a further leap begins the proof again.

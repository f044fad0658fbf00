# A restored gateway counted a correction that it had refused

The mechanism of this fix [was replaced](../a-broker-only-carries.md) in 0.15.0.

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway's state was backed up with a mistyped −400 queued. The station refused that for good, and its sender sent −40 under a new key. The tally grew, and the state was put back. The −400 then fitted, and counted.

**Cause.** Only the gateway's store kept a refusal. A station logs what it takes, and the broker's keys said only when each came.

**Fix.** Before it tells of an `underflow` or an `overflow`, the gateway adds a hash of the key and that word to the keys at the broker. A loaded or repeated input with such a hash is refused again. Earlier releases take the hash for one more key.

**Test.** `test_a_refusal_outlasts_the_state`, with a backup and with an empty state.

## With no broker

A restored gateway waited 20 s for those hashes, or until one connection had failed, and then sent its queue. Now nothing is sent until the broker has been heard once since the start, and an alarm says so. What the station holds is still asked after.

A model's reading found two more refusals that can pass. An epoch can add an `unknown-field`. A correction from the broker's backlog was `superseded` by its date, but its key had the later date of its arrival, so a repeat after a lost state took from the new season. Both are now kept as hashes, and a key gets its request's earliest date.

**Tests.** `test_a_backup_sends_nothing_until_it_has_heard_its_broker` and `test_an_old_season_s_correction_stays_so_after_a_lost_state`. Both fail on 0.12.0. `unknown-field` has no test.

**Cost.** A gateway that restarts with a queue while its broker is away holds that queue, as does one that is started with no `--mqtt`.

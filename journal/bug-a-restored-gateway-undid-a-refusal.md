# A restored gateway counted a correction that it had refused

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway's state was backed up with a mistyped −400 queued. The station refused that for good, and its sender sent −40 under a new key. The tally grew, and the state was put back. The −400 then fitted, and counted.

**Cause.** Only the gateway's store kept a refusal. A station logs what it takes, and the broker's keys said only when each came.

**Fix.** Before it tells of an `underflow` or an `overflow`, the gateway adds a hash of the key and that word to the keys at the broker. These two refusals depend on the tally, so only they can pass with time. A loaded or repeated input with such a hash is refused again. Earlier releases take the hash for one more key.

**Test.** `test_a_refusal_outlasts_the_state`, with a backup and with an empty state.

**Left.** A restored gateway that cannot reach its broker sends its queue without this knowledge.

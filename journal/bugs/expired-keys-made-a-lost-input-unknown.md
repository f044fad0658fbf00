# Once its oldest keys had expired, a rover called a lost input `unknown`

**Found by** a model that tried to break [the fix for a hidden twin](an-own-entry-with-no-log-hid-a-twin.md), on the processes of 0.6.0.

**How it showed.** One start of a rover took 2.1 million keys in six days of runs, and then lost only its store. Its uncounted input was `unknown`, so no client sent it again. With 40,000 keys it was `lost`.

**Cause.** The own entry has one sum over all keys of a session. `taken-keys` drops its oldest generation, so the keys that came back no longer had that sum, and the log passed for one that was lost.
By the same sum, an unanswered input that no store took stayed `unknown`.

**Fix.** A session ends with each generation of keys, so its keys expire together.

**Test.** `no_session_s_key_sum_spans_two_generations_of_keys`, which fails without the fix. The case on processes takes eight minutes, and is in no suite.

**Cost.** Each generation, which is at least a day and 1,048,576 keys, counts as one of the 64 starts that an own entry remembers.

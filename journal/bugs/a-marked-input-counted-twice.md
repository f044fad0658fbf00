# An input that was marked as unsent counted twice

**Found by** an independent test of the fixes to the gateway. No release had it.

**How it showed.** A gateway was stopped with an input of 5 queued. The crew gave the same input and key to `submit`, and it counted. The rover lost its log, and the gateway was started. It said `counted`, and the sum was 10.

**Cause.** A mark in `/dev/shm` proved that no gateway had sent the input, and was taken for proof that nobody had.

**Fix.** The marks are gone. Every input that comes from the store goes to the station as one that may have been sent, as in 0.11.0.

| Considered | Why not |
|---|---|
| Reading the notes of `submit` | They miss another user's commands, and bare HTTP |
| Having the station remove the mark | It misses a station that ran meanwhile as another user, in another container, or from an earlier release. Only the lost log could tell of that |

**Test.** `test_a_queued_input_that_another_has_sent_counts_once_after_a_lost_log`.

**Cost.** [A queue that was never sent ends `unknown`](an-unsent-queue-ended-unknown.md) again, if the gateway restarts and its rover loses its log. Its senders are told so, while nobody is told of a double count.

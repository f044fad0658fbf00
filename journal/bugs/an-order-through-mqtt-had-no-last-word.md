# An order through MQTT had no last word at hardware that was shut out

**Found by** a reading of the code.

**How it showed.** A rover was retired or replaced with an order open. Its gateway said `waiting` for good, and `Gateway.order` never returned.

**Cause.** Such a station refuses only a wait, and the gateway never waited.

**Fix.** Each pass waits 1 ms for one request of each kind, and for the next if that is refused. The answer is a final `unknown` with the error `shut-out`. So it is for a request that the station lacks, and that may have been sent before. The request stays open, so that it goes on if an epoch takes the hardware back, and a repeat then hears the truth.

**Test.** `test_an_order_gets_a_last_word_at_hardware_that_is_shut_out`, which fails on 0.12.0.

**Cost.** A sender that went on until a spare's gateway answered now has to call again, as it does after the refusal `shut-out`.

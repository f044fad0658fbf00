# A bridge brought an old season's correction, and an old fleet's input

**Found by** an independent test of the known bugs, with a Mosquitto bridge.

**How it showed.** A correction of -400 with no date waited on a stalled bridge, and took the next season's 450 down to 50. A new fleet counted an input that an office's broker had retained from last year's.

**Cause.** The gateway dated a bare correction by its arrival, and asked for `fleet` only of what the broker had before it subscribed.

**Fix.** A correction with no date can be taken only in the first season, where no other is possible. Every retained message needs `fleet`.

**Cost.** A sender that retains its total must add `fleet`. Under MQTT 3.1.1 a bridge's message has no retain flag, so that hole stays there.

**Tests.** `test_a_held_correction_with_no_date_stays_in_its_season` and `test_a_retained_input_that_a_bridge_first_brings_is_refused`.

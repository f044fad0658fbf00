# `--timeout 2` took 30 s against a paused station

Found by an independent test of the clients, by a model (`timeout-not-kept`).

**Cause.** The limit was looked at between requests, and each request had 30 s.

**Fix.** `Client::with_deadline` bounds each request. One that is sent or waits until the deadline has 2 s more, so that a healthy station's last answer is no error.

**Test.** `a_timeout_is_kept_against_a_station_that_is_paused`. It costs nothing.

# `submit` gave up at once on a station that was restarting

**Found by** a model that killed a rover, and started it again 2 s into a `submit --timeout 30`.

**Cause.** Every step of a command was tried again but the first, which asks for the status. `order` and `result --wait` had the same fault. The Rust client's `deliver` and `deliver_order` did not.

**Fix.** That step persists too. A folder in which no station could come to answer still fails at once, since a mistyped name with `--wait` would wait for ever. So do `status`, `inbox` and a
plain `result`, which promise no wait.

**Test.** `commands_wait_for_a_station_that_is_down_but_not_for_a_wrong_folder`.

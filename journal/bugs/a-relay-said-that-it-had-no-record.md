# A relay said that it had no record of a run

**Found by** an independent test of the commands.

**How it showed.** `result` at a relay said that the station had no record of the run, as a rover does after a lost store.

**Cause.** Relays keep no results, and the command did not look at the station's role.

**Fix.** It now adds that relays keep none, and to name a rover's folder. Its JSON and its exit code are the same.

**Test.** `test_a_low_battery_and_a_dead_relay_are_to_be_visited`.

**Cost.** None but the longer message.

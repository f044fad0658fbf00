# A restart made a lost clock sure of its guess

**Found by** an independent test of the radio, by a model.

**How it showed.** A fleet was restored from after run 1 of 12, and the channel's folder was lost. The relays came up, the channel was restarted, and then the rovers came. Runs 3 to 6, which had committed with sum 1,000, committed again with 0.

**Cause.** A [lost clock](bug-a-lost-clock-heard-the-wrong-stations.md) saved its time in `clock.json` like any other, and knew that it was lost only in memory. After a restart it asked no station.

**Fix.** `clock.json` says whether its time is a guess. A clock that starts from one is still lost.

**Test.** `a_restart_leaves_a_clock_lost_until_most_rovers_have_played`, which was seen to fail without the fix.

**Cost.** One more sync, when the clock is found. A file of 0.5.0 is taken to know the time.

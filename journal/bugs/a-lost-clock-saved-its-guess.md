# A lost clock took its own guess for the time

**Found by** an independent test of the radio, by a model.

A fleet was restored from after run 1, and the channel's folder was lost. The relays came up first, so the [lost clock](a-lost-clock-heard-the-wrong-stations.md) played from run 2. In both cases below
it then stayed there when the rovers came, and runs that had committed with sum 1,000 committed again with 0.

| Trigger | Cause | Fix |
|---|---|---|
| The channel was restarted meanwhile | It saved its time in `clock.json` like any other, and knew that it was lost only in memory | The file says whether its time is a guess, and from which run that has been played |
| The same | The relays came back with the time that the guess had given them, and outvoted the rovers | A station that has played on the guess and agrees with it has no vote |
| A shard had one rover, which came up with the relays | That was most of the shard's rovers, so it told the others that the time was known | A shard's beat has its count of rovers on the air, and it takes over half of the whole roster's |

**Tests.** `a_restart_leaves_a_clock_lost_until_most_rovers_have_played` and `a_shard_whose_only_rover_has_played_…`. Each was seen to fail without its fix.

**Wrong guess.** The first row's fix passed its test and not the case, since the toy stations did not time the runs that they played. They do now.

**Cost.** The channel's protocol is 7. A `clock.json` of 0.5.0 is taken to know the time.

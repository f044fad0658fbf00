# A gateway offered stale dates as fresh

**Found by** an independent test of recorded client histories, and one of the known bugs. Four of 200 seasons had ended so, untraced.

| How it showed | Cause | Fix |
|---|---|---|
| An addition that was first sent after its rover died was `unknown` at the spare | The gateway answered `ask` with the date of the run in which the rover died | It answers only while its station tells the time. The dates that test its queue are marked `stale` |
| So was one at an old image, if its first sending was bare | Only a first message could show that its date came from this process, and so that its key was new | A repeat shows that too, and the input keeps the clock of its arrival |
| A reading was `superseded` by one that was three runs older | Its sender had the retained date of a paused gateway | A date that was the latest in the queue says no more than the message's place does |

Our first version published nothing while the station was silent. An overflow of the broker's queue then raised no alarm.

**Cost.** While a rover is off, the Python client keeps its inputs, which used to wait at the gateway.

**Tests.** `test_a_silent_station_gives_no_date`, `test_a_repeat_with_this_gateway_s_date_mends_a_bare_input_at_an_old_image` and `test_a_paused_gateway_s_date_loses_no_reading`.

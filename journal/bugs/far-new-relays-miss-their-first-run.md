# New relays far from the old fence miss their first run

**Found by** a day of 800 rovers on processes, whose ground grew by 3 km. The new epoch's first run named nine live relays as down. They were the furthest out. **It is open.**

**Cause.** New hardware only listens until it has heard that its epoch is in force, so it passes no beacon on. The relays in reach of the old fence hear the beacon and take part. The others first hear a frame of their epoch later in that run, when its roll call is over.

**What it costs.** Rovers on that part of the new ground are not counted yet, as they were not before the move. Every rover on the old ground was.

**What would mend it.** A waiting relay could take its turns in the beacon alone. That needs a plan for one block from a station that may not transmit, and must not jam the relay that it replaces. It was not built.

**Tests.** `known_issue_so_do_those_further_out` is expected to fail, beside its control.

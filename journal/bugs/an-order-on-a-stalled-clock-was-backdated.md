# An order that was given on a stalled clock was backdated

**Found by** an independent test of runs, orders and recovery. The line between a rover and its radio hung after run 1. After run 5 the rover took the order "Do not cross", and dated it to run 2. So the addressee's inbox put it before "Cross the river", which it was meant to cancel. The station had no alarm, and gave inputs a first run that was long past.

**Cause.** The node dates an order by its last reading of the clock. A line that hangs, like a process that is paused, gives no sign that this reading is old. Only the question for the latest run asked the radio.

**Fix.** Before it takes a new order, the station asks its radio for the time, and waits until the node has reached that run. With no answer in 10 s it refuses with `no-time-lock`, which clients retry. A repeat of an order that it has needs no clock, and is answered at once.

Inputs are many, so the station asks only when the computer's clock says that the next run of a real clock is due. After a start between two runs that is a period after its first reading, since asking for every input would slow a rover that has just woken. On a virtual clock it does not ask. An early first run loses nothing there, since the runs between list the rover as excluded.

An alarm says when a real clock has been in one run for two periods and 10 s.

**Not built.** The station could drop its time lock when the radio does not answer. But a station with no lock is silent, so a client's request would then change what a post hears.

**Cost.** One exchange with the radio for each order.

**Tests.** `crates/station/tests/station/stalled_clock.rs`.

# On the real clock, `cluster` left out the stations whose outcomes came late

**Found by** `on_the_real_clock_outcomes_come_at_the_deadline`, which failed once at a load of 500 with four stations silent.

**How it showed.** We made each sync of two stations take 0.7 s. The summary called both silent, and said that clients had their outcomes within 12 ms of the deadline. `check` broke
promise 1, because they "told none by the next" run, which was never played.

**Cause.** The real clock does not wait for stations. The launcher asked as soon as the channel reached the deadline, and then sent home every client that was still waiting. So the figure
for the delay lacked just the slow ones.

**Fix.** If a station says `pending` then, the launcher waits up to 5 s for the waiting clients, and asks again. The first answer stays in the record, so `check` still counts the outcome as late.

**Test.** That test, unchanged, which shows the bug only on a saturated machine. The slow syncs were played by hand, before and after.

**Cost.** Faults that are due in those seconds come late.

**A wrong guess.** Starving a few stations of CPU did not show it in four plays. It takes a slow disk.

# A fault driver that keeps up

On a busy machine the play in `faults/` once hung, and once failed because lost inputs were sent again too late. We pinned the driver to a core with
spinning processes, and both came back.

| Cause | What it did | Now |
|---|---|---|
| Each question for the time was given up after 0.1 s | With 24 spinners every answer was slower. The driver's clock stood at run 5, the channel ended, and it waited for run 17 for ever | No question is cut short or waits for another. With no channel, a station's last run gives the time |
| A lost input waited for the client's next new input | Up to 4.1 s, or four runs, with no spinner at all | It is sent at once |
| Receipts were followed one at a time | After a wipe, 140 of them took five runs | Sixteen at a time, and once more at the end |
| Ten questions after a restart held up that station's next fault | Faults came up to 11 runs late | They are asked beside the faults |
| Each station polled the clock 50 times a second, and disks were synced on the event loop | 264,000 wakes in a play | 16,000, and a thread |

The driver's CPU fell from 18 s to 14 s a play, measured once each. With three spinners on its core, in three plays each, side by side:

| Driver | The latest fault, in runs after its time | The slowest resend, seconds | Plays that failed through lag |
|---|---|---|---|
| Before | 7.9, 2.9, 2.9 | 2.3, 0.8, 1.1 | 1 |
| After | 0.9, 1.1, 1.1 | 1.1, 0.8, 0.5 | 0 |

One of the later three failed for a real reason: a rover that started during an epoch's first run entered that run.

## What stayed, until 0.5.0

With eight spinners the play ends, and fails. The driver needs about a third of a core, and the virtual clock waits for stations but not for clients. Making it wait
would end the lag for good. We did not build that, since it changes the timing of a fault test.

We had meant to drop either this driver or the one behind `cluster --load --chaos`. They share less than it seemed. This one needs no launcher, so it goes on over several machines and
through a power cut, and its record must not come from the product. The other is documented and needs no Python, and now shares its handling of answers with the player.

## The clock now waits

On one machine, `air --wait-for` holds the clock between runs while the host has something overdue: a fault or an announcement of that run, or a client that has not dealt with the run before it.
Nothing waits for a station. A client whose station is down, refuses or says `pending` is excused for that run. The limits, seeds, rates and judges are the same.

We pinned the driver to one core with 30 spinners, on a machine whose load was over 100, and played each fleet once.

| Driver | On cells | With rovers alone |
|---|---|---|
| Before | Failed in 146 s: 15 inputs were never counted | Passed in 212 s |
| After | Passed in 255 s, with holds of up to 13 s | Passed in 230 s |

With eight spinners the old driver passed on cells too, since the load slowed the stations as much. The limit of 400 s on a play stays, and at a load of 500 on 32 cores one took 381 s.

The announcement now comes just after a run has begun. Before, it raced with that start, so this is the later of its two timings.

Our first version made the clock wait for every task that it woke. A question to a paused relay would then have held it for 25 s, since the pause ends only as the clock goes on.

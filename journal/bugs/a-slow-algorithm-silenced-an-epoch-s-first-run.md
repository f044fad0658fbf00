# A slow algorithm could silence an epoch's first run

**Found by** a model, while it [read the tests that changed](../tests-that-changed-in-0.7.0.md).

**How it showed.** `it_stays_at_work_in_an_epoch_that_the_parked_rover_has_yet_to_begin` failed in 2 plays of 30 on a busy machine, since the channel had written no tap for run 1. In the other 28 it first heard the spare in run 2, and never in run 1.
A post hears about 155 frames in run 1 if the algorithm is quick. If the algorithm of run 0 overruns at all three stations, it hears none, or only a few. So it can tell that the algorithm was slow.

| Period | Gap between runs | Plays in which run 1 was silent, or nearly |
|---|---|---|
| 1 s, with a quick algorithm | 0.14 s | 0 of 6 |
| 1 s | 0.14 s | 30 of 30 |
| 1 s, with a relay for the parked rover | 0.22 s | 3 of 3 |
| 2 s, with either | 0.73 to 0.81 s | 2 of 6 |
| 3 s | 1.73 s | 1 of 3, which had 19 frames for 190 |

The machine had six tasks for each core, which may explain the last row. Longer periods and release 0.6.0 were not played.

**Cause.** The radio's thread waited for the node whenever the channel asked if it was done, [for as long as the gap between runs](a-parked-rover-s-spares-rested.md). A trace showed that it did so up to four times in
one change of epoch. Any one of them used up the gap in which the radio had to be opened anew and given plans.

| Waits that were dropped | Plays in which run 1 was heard |
|---|---|
| The two that we had found by reading: at the deadline, and on being told which clock it is | None, in 120 s of plays |
| And the one at the guard slot | 0 of 20 |
| And the one after the new epoch's first reading | 29 of 30, with two tasks for each core |

**Fix.** On a fence and a real clock, the thread does not wait from an epoch's last run until the next one's first. It waits on being told the clock only if that is virtual.

**Tests.** `radios_change_epoch_between_runs_and_never_wait_for_the_algorithm` counts the waits. `an_epoch_s_first_run_is_on_the_air_while_the_algorithm_overruns` plays once, in lockstep.
In both, no wait of the radio's for the node times out, so a wait for the algorithm hangs the play, and a busy machine cannot spoil it.
We also tried to leave the virtual clock running between the runs. It then outruns the sync that the change needs, so the gap ends with the radio's hello.

**Cost.** A real clock that is held at an epoch's end may say so a moment before a station shows that run's outcome.

## The one play in 30

We later played the change on a running clock, and timed when the parked rover entered the epoch and when the channel took it up. In 3 of 60 plays that rover missed the roll call, having entered after 231 to 246 ms, where the others took at most 12.
That is the 200 ms for which a station paused after a refusal, before it tried its next epoch. We take it that quicker stations had changed the channel's epoch before this one read the deadline. A station that has just lost its seat now tries at once.
No test holds that, since it would have to time the pause.

In 137 more plays none entered so late, though the machine had up to seven tasks for each core. That load did silence 11 of 72 first runs with a quick algorithm, and 9 of 65 with a slow one. Mostly the channel itself took longer than the gap to change over.
So an overloaded stand-in can lose an epoch's first run if the period is full, whatever the algorithm does.

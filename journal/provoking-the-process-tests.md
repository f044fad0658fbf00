# Provoking the process tests

**Problem.** The process tests had been repeated only under load, which hides the races of a fast machine.

| Provocation | Played | Failed |
|---|---|---|
| A preloaded library makes each radio's timers eight times as long, up to 3.5 s, as if runs were faster | Epochs, both seasons, changes, the stand-in, the channel and the stations, once each | None, with [the clock's new wait](bugs/the-virtual-clock-gave-refused-stations-three-seconds.md) |
| Several copies at once on one core | The tests of a slow algorithm and a slow line eight times, and the channel's three times | `it_keeps_it_through_a_change_of_epoch_too`, twice |
| Two cores | The modem, changes, the stand-in, stations, clients and the gateway, once each | The test of a station's memory, whose code had grown to its limit |
| The stricter `check` | `.ci/steps/faults` five times, and the stand-in's tests six times | None |

**The slow algorithm's test** compared run 4 on a real clock with a period of 1 s, after an epoch that began with run 1. The channel had skipped most of that run, as it does when it takes up an epoch late.
The test now waits after run 3 until the channel has the new epoch. The algorithm is still stalled then, so a change that waited for it would still fail.

**By reading,** two steps of CI were mended. `faults` picked a free port and used it later, and now has a loopback address of its own. `clients` gave a stream of events 5 s, and now gives it five runs.

**Two old reports did not reproduce,** and each now has a test.

- A shard that dies in the cells and restarts with `--hold` does not keep the other two from reaching that hold.
- A station that is stopped at a deadline writes its note of that deadline as it stops.

**Still on wall time.** The live page's test has 12 s to see one break of the fence. Four tests of a slow algorithm need an early run to reach its motion on the real clock. Neither failed here. Nothing was played on an idle machine.

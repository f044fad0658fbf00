# A test of epochs outran a station that the channel had refused

**The problem.** `cargo test --test epochs` of 0.5.0 failed once in about 80 plays, and its output was lost. [Two searches](../checking-the-checks.md#a-random-season-that-failed) found no cause.

**Result.** We found and mended one race that makes today's suite fail by luck. **It is not that old failure,** since its test was then expected to fail. The old one did not recur.
[Late readings](late-readings-made-a-right-clock-leap.md), which failed a test once in about 100 plays, and a season's judge that read an aborted run have both been mended since. Either could have been it.

**Cause.** `a_rover_that_began_two_epochs_too_soon_returns_to_the_first` moves a rover back to its own channel, and waited until its radio was not `down`. But `refused` is not `down`.
The rover tries its earlier epoch after 200 ms of wall time, and the virtual clock does not wait for a station that it has refused. So the test's six runs raced that pause. It fails if the machine is **fast**, or that one thread is late.

**Fix.** The test waits until the rover is attached, as its two neighbours did. No limit, seed or workload changed, and a rover that stays in the later epoch still fails it.

**Forced** by a preloaded library that slows every timer of a station, as if the runs were faster:

| Timers slower by | Failed before | After |
|---|---|---|
| 1, at a load of 160 to 260 on 32 cores | 0 of 59 | 0 of 2 |
| 3 | 1 of 8 | 0 of 8 |
| 12 | 8 of 8 | 0 of 8 |
| 30 | 8 of 8 | 0 of 8 |

With timers 40 times slower, it was the only one of 111 tests to fail. Seven were left out: those of erasure, two large fences and the seasons. The seasons passed 7 plays at 12.

**Wrong guesses.** Like the earlier searches, we first took the word "load" at face value, and slowed things down. Nothing failed. The machine had a load of 50 to 300 throughout.

| Guess | Plays |
|---|---|
| The fenced season, or any test, on six busy cores | 47 of that season, 5 of the suite, 20 of the tests of erasure on one core |
| A slow disk: syncs, renames and connections held for up to 5 s | 12 seasons, 2 of the other tests |
| Threads that wake up to 0.3 s late | 3 seasons, 1 of the other tests, 4 of erasure |
| A station held for up to 0.7 s, or 4 s, as it connects, locks or renames | 3 seasons, 2 of nearly all other tests |
| Unlucky keys, which most tests draw afresh | 27 of the tests on a fence. In the simulator, all 8,112 runs of five of their fleets counted every rover |

So few plays cannot rule out a rate of 1 in 80.

**Lesson.** A virtual clock makes a station's timers long, and load hides that. A test must wait for what a timer brings before it plays on.

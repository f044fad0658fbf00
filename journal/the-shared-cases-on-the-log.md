# The outside cases, played on the log

**Why.** A set of 179 scripted cases, each from a bug of an earlier release, guards a redesign. They were played on a release build of 820178dd, twelve at a time on a loaded machine.

| Verdict | Cases | Which |
|---|---|---|
| Right | 165 | All 12 faults of the field. Four ran out of threads or time, and were right when played alone at 1afd414f |
| Wrong | 1 | An aborted run that counts, which is a proven limit |
| No set-up, as before the log | 4 | Three assume that an epoch's number is given again, and one an abort that no longer happens |
| No set-up, newly | 5 | Below |
| Stopped after five minutes | 4 | Three audits of hiding, and the expiry of two million keys |

| Case | Why it cannot be set up |
|---|---|
| `lost-input-called-counted` | It loses an input by losing the store, which now loses none. The station's tests of fates lose both copies of the log |
| `census-shown-as-empty` | It leaves rovers out of a run by restarting them, and they are now counted |
| `stuck-after-start-on-full-disk` | It waits for the alarm of a full disk at a start, and a start no longer writes. It is right if it plays a run in place of that wait |
| `built-resets-power-span` | With the LR2021's true lowest power, its antennas leave no span to state. `planning_a_folder_again_…` has lower ones |
| `modem-latest-not-stale` | Its modem's clock leaps a whole run at once, which is [no longer believed](bugs/a-step-of-under-150-s-was-believed.md). `result` then says that it cannot tell the latest run |

**A wrong guess.** I played them beside other work, twelve at a time, and the machine ran out of process ids. Three stalls then looked like regressions.

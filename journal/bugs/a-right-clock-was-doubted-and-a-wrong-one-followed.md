# A right clock was doubted after a pause, and a step of one run was followed

**Found** by independent tests of time, of epochs and of the clients, by models, on 0.3.0.

| Case | Showed |
|---|---|
| `pause-doubts-a-right-clock` | A rover that was stopped for three periods was silent for up to two more |
| `wake-time-after-a-pause` | `starts_at` was late by as much as the rover had overslept |
| `one-run-step-is-followed` | A step of 600 s erased keys, and told a run as aborted 10 minutes early |
| `epoch-trusts-a-clock-step` | The first reading in a new epoch was followed for 900 runs |

**Cause.** Each reading was held against the last one, in whole runs, as if that had arrived on time. A reading that has waited in a
buffer has not. One run was always allowed for rounding, and a new epoch began with nothing to hold a reading against.

**Fix.** `daemon/lead.rs` keeps how far the radio's clock is ahead of the computer's, in nanoseconds. A reading can be late but never
early, so only two readings that kept pace with each other, at least 0.2 s apart, lower the bound or time a run's start. The bound rises
by a thousandth of the time that passes, so small steps do not add up. A reading may pass it by a quarter of a period, or by 2 s. The
next epoch inherits it, with both periods to spare if its calendar differs. A virtual clock keeps the old rule.

**Tests.** Three in `daemon/timekeeper.rs`.

**Cost.** `starts_at` is null until two readings have agreed. A step of under a quarter of a period is still followed.

# A fence with a short period could no longer change its timing

Found by a model that played the cases of 0.3.0 again: `wake-time-before-an-epoch` could not be set up.

**How it showed.** `provision` refused to go from a period of 8 s to one of 4 s, which 0.3.0 took. It asked for a common divisor of 6.7 s.

**Cause.** An epoch [keeps clear of the last one's runs](../epochs-that-keep-apart.md), and all of a run counted. Since 0.4.0 most of a small fence's run is silence, in which rovers save.

**Fix.** Where whole runs do not fit, the new epoch transmits in the old one's silences. A station that missed the epoch is silent there, so no frame of it falls into a new cell.

**Tests.** `a_fence_whose_periods_hold_no_two_runs_transmits_in_the_old_epoch_s_silences`, seen to fail on 0.5.0, and a search over all delays in `fleet/calendar.rs`. The case passes again.

**Cost.** Nothing. An epoch that an earlier release recorded, and that is not the one of `--after`, still counts with its whole run.

# The sender of a late, shorter period told false aborts

**Found by** an independent test of [the fix for a late fleet](a-late-shorter-period-told-false-aborts.md). The station of `--via` was cut off until run 9. The fleet then went on with run 13, and that station alone exported 10 to 12 as `aborted`.

**Cause.** Only a station's book showed it that the fleet had stayed in the old epoch. This one saw run 9 decided, and had no time to fetch that book.

**Fix.** A run that the station saw decided shows it too, and so does a last run in which it heard a quorum. The numbers are still listed only once a committed run bears them out.

**Test.** `a_fleet_that_is_late_for_a_shorter_period_lists_…`, in `tests/epochs/skips.rs`, now also asks the sender, and then fails on 0.13.0. The case is `finds/latecomer/late-epoch-s-sender-tells-false-aborts`.

**Cost.** None.

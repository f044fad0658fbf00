# A waiting spare said that it was retired or replaced

**Found by** an independent test of the fixes to late epochs. After the theft of another rover, a spare that waited for run 16 raised that alarm, and then joined in time.

**Cause.** A theft cancels the spare's epoch and makes it again. The spare hears the first of the two in the notice, and gave one reason for every epoch that has no keys for it.

**Fix.** If that epoch starts before the spare's own, and neither retires its id nor gives it to later hardware, the alarm says so: its epoch is cancelled, it joins if that is made again, and it should be left on.

To raise no alarm would be wrong. Cancel the spare's epoch with a sooner one, and either make it again or do not. Until the last notice before its run, the spare hears the same in both histories, and in the second it never joins.

**Test.** `a_waiting_spare_is_not_called_retired_…`, in `tests/epochs/repeats.rs`, which fails on 0.13.0, and `finds/latecomer/waiting-spare-is-called-retired`.

**Cost.** None.

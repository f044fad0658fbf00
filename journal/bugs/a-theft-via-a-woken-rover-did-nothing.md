# A theft via a woken rover did nothing

**Found by.** An independent test of changes of the fleet.

**Seen.** `fleet stolen --wait`, given in the seconds before the rover had the time, exited 0 as `in-force` and signed nothing.

**Cause.** With no clock, the rover's last run was the one before it was switched off. The command took the stolen hardware from that old epoch, and later found it replaced.

**Fix.** A station speaks for the fleet only by the last run that has ended on its clock. The id is listed at once, and pinned to hardware only at such a station.

**Cost.** A command allows a station 20 s to get the time.

**Test.** `stolen::a_theft_via_a_station_that_has_just_woken_names_the_hardware_of_today`, in `tests/epochs`.

# A theft from a backup hit a relay

**Found by.** An independent test of the operator's tools.

**Seen.** `fleet stolen BACKUP 12` shut out relay 12, and not the rover that had since been added under the name "12".

**Cause.** Names do not go over the air, so the backup saw nothing ambiguous.

**Fix.** The signed ledger lists the ids that are also a later name. Such a number is refused with no `id:`.

**Cost.** A byte or two for each.

**Test.** `refusals::an_old_copy_takes_no_number_for_an_id_that_is_also_a_later_name`, in `tests/epochs`.

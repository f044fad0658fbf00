# Rivals shared a name

**Found by.** An independent test of changes of the fleet.

**Seen.** After one change was signed with a date a day ahead, two rivals both began, as different epochs 2.

**Cause.** Both took the parent's time plus 1 ms, and a name is a number and a time.

**Fix.** Chance tells them apart. See [Keys that rivals cannot share](../keys-that-rivals-cannot-share.md).

**Cost.** None.

**Test.** `refusals::rivals_differ_in_name_and_keys_although_the_date_has_gone_back`, in `tests/epochs`.

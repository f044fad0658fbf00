# A void folder joined the fleet

**Found by.** An independent test of changes of the fleet.

**Seen.** The folder of a change that had lost caught up 17 changes later, read results, and was counted in the place of the real rover.

**Cause.** Two copies gave one leaf to two machines, and only a list of 16 ancestors kept the loser out.

**Fix.** See [Keys that rivals cannot share](../keys-that-rivals-cannot-share.md).

**Cost.** About 7 bytes for each change of hardware, and more forks above new hardware.

**Test.** `refusals::rivals_differ_in_name_and_keys_although_the_date_has_gone_back`, in `tests/epochs`.

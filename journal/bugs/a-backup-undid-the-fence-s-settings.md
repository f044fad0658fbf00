# A backup undid the fence's settings

**Found by.** An independent test of the operator's tools.

**Seen.** `fleet add` from a backup put back the margins, reach and soundings that a later `fleet apply` had changed.

**Cause.** A kept scenario counted as stale only if a relay had moved.

**Fix.** It is stale too if its epoch's settings or soundings are not those in force. The command then asks for `--scenario`.

**Cost.** None.

**Test.** `refusals::an_old_copy_does_not_undo_the_fence_s_settings`, in `tests/epochs`.

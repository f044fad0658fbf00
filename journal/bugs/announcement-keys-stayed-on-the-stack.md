# Old announcement keys stayed on the stack of a station that had started while shut out

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A rover was retired over the air, restarted, and let in again by a take-back. Ten runs into the new epoch, its main thread's stack held most of the old epoch's keys to announcements.
Those open the new epoch's announcement, and so every recording since its first run.

**Cause.** A start tries a refused announcement again, and reads those keys deep in the main thread. The one erasure after the start covers 64 KiB below its own caller, and missed that place.

**Fix.** `erasing_stack` runs a piece of work in a frame of its own, and overwrites the stack from there. Every place where a station reads, opens or writes an epoch's keys now uses it, so no erasure depends on the depth of a call.

**Test.** `a_start_while_it_was_shut_out_leaves_no_old_announcement_key_in_memory`, seen to fail without the fix.

**Cost.** Each such place overwrites 64 KiB. None is in a run's path.

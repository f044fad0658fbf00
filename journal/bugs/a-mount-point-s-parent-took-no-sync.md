# The gateway refused a data partition on a squashfs root

**Found by** an independent test against small Linux systems. With `--state` on a mount point, the gateway exited with "Invalid argument".

**Cause.** It synced the folder above its own, so that a new folder's name would last. Above a mount point that is another file system, and squashfs has no sync. `provision` did the same.

**Fix.** Both call `sync_name_of`, which leaves another file system alone: a mount point's name was not made by us.

**Cost.** None.

**Test.** `a_mount_point_s_parent_need_take_no_sync`.

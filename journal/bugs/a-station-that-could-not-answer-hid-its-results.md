# A station that could not answer hid its saved results

**Found by** independent tests of runs and of the connectors. A station that restarted on a read-only card ran, but `result` said that none was running. And one paused station among an export's folders ended the export with no row, and with an error that named no folder.

**Cause.** Only an export read a folder, and only if the connection was refused. A read-only folder can hold no new socket, and a paused station accepts a connection and says nothing.

**Fix.** `result` reads the folder of a station that runs and does not answer, with a warning. The latest run is then `stale`. An export does the same, and names the folder.

`result` finds the station's lock in `/proc/locks`. Trying the lock would be shorter, but a station that started at that moment would fail.

**The other commands** still needed `--api` on another disk. An abstract socket needs no disk, but it has no permissions, so any user could take its name first. A station whose folder can hold no socket at its start now makes one in its user's own folder in `/dev/shm`, named for the folder's inode. Both clients turn to that if it is the folder's owner's or root's alone. `a_client_reaches_the_spare_socket_of_its_own_folder_alone` tests it, and `status` and the Python client were played on a read-only mount.

**Cost.** An export still waits 30 s for the paused station.

**Test.** `tests/exports.rs`.

# A server's memory passed for a disk

**Found by** a review of the known issues, which had this as impossible to fix. A station acknowledged inputs on a network file system whose server may keep them in memory, and on a FUSE overlay whose options it could not see.

**Cause.** [The check](a-store-in-memory-was-acknowledged.md) refused only what it could prove to be memory, and trusted whatever it could not see.

**Fix.** What a station cannot see, it cannot promise. It refuses network and host-shared file systems, and a FUSE overlay whose server is out of sight. Only the operator can know better, and says so with `QUIET_MESH_SYNCS_LAST`. That does not override a medium that is known to be memory.

**Not taken.** Trusting only a list of local file systems would refuse ZFS, UBIFS and whatever comes next, for no known fault.

**Cost.** A station on such a mount needs the setting, or a local disk.

**Test.** `a_file_system_whose_server_is_out_of_sight_is_not_trusted`. It uses made-up lines of `mountinfo`, and no real server.

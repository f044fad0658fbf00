# A FUSE overlay hid that it wrote to memory

**Found by** an independent test of the fixes to the gateway, the keys and the units.

**How it showed.** A rover on `fuse-overlayfs`, with its upper layer on tmpfs, acknowledged an input. Once the mounts were made anew, it was gone. A station also started on such an overlay that was mounted `volatile`, and so ignored syncs.

**Cause.** [The check](a-store-in-memory-was-acknowledged.md) knew tmpfs by an empty folder of 40 bytes, and this overlay hides two files in each new folder. It read `volatile` from the mount's options, and a FUSE program does not tell the kernel its own.

**Fix.** The check now adds a name to its folder, and looks for the growth of 20 bytes that only tmpfs gives. For the options, it opens a file, finds the program that has opened the same one, and reads its command line.

| Considered | Why not |
|---|---|
| Any size that is a multiple of 20 | Btrfs and XFS can give those too, with no block |
| Finding the program by its mount point | That may be relative to a folder that the program has left |
| Refusing if no disk's counter shows a synced write | A sandbox may show no counters, and sound containers would not start |

**Tests.** `tmpfs_shows_through_an_overlay_that_hides_files_in_each_folder` and `only_the_program_that_serves_a_folder_can_make_it_volatile`.

## Left

`volatile` is not seen from inside a container, or if the program is another user's and the station is not root's.

**Cost.** A few more system calls at a start. They were not timed.

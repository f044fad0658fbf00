# A store in memory was acknowledged as saved

**Found by** a model that set stations up as they would be in the field.

**How it showed.** With its folder on tmpfs, a station said that it had saved an input. A sync succeeds there. A Raspberry Pi with a read-only root is worse: a reboot also
puts back `never-started` and the old keys, so the station takes itself for new.

| Option | Verdict |
|---|---|
| An alarm | The input is still acknowledged, and lost |
| Run, but refuse inputs | Votes and the erasure of keys must last too, and a relay has no inputs |
| Allow it on a channel, or on a virtual clock | The shipped unit runs on a channel, and the clock is known only after the first writes |
| **Refuse to start,** unless `QUIET_MESH_SCRATCH` names a folder round the station's | Chosen |

It is a variable, not an option, so that it reaches a program with its own driver and every process of a test. It names a folder, not a switch, because
`.cargo/config.toml` sets it for `cargo run` too, where it must excuse the temporary folder alone.

**What is looked at.** Every file of the identity and the state, through links. Each of these was mounted for real, and refused: tmpfs, ramfs, an overlay on either, an overlay that is
mounted `volatile`, and ext4 in an image on tmpfs. An overlay on ext4 starts. Zram, RAM disks and mapped devices are tested on a mock of sysfs only.

**The hard case** is an overlay whose upper layer has no path, as in a container or after an initramfs. To refuse every such overlay would refuse every container. An overlay passes on
what its upper layer says of sizes, though: ramfs has no blocks, and only tmpfs [grows a folder by 20 bytes for each name](a-fuse-overlay-hid-its-memory.md), with no block. Both were refused with the upper layer unmounted.

**FUSE** was first left out, and a station on `bindfs` over tmpfs started. A program behind FUSE can keep its files anywhere, so it is now trusted only as far as the source that its mount names. One that names none is refused, except those of rootless containers and Docker Desktop, which are judged like a hidden overlay. Mounted for real, `bindfs` over tmpfs is refused, and both it and `fuse-overlayfs` start over ext4.

**A hidden upper layer on zram** looks like any ext4. So the station syncs 64 KiB there and reads the counters in `/sys/block`. If a device in memory took that much and no disk did, it refuses. That is tested on a mock of sysfs only, since the test machine would not add a zram device. A disk that is busy during each of the four tries hides it.

**Not seen.** A network file system that keeps its files in memory, and a card that ignores syncs. Both give the same answers as one that lasts.

**Tests.** `a_station_does_not_start_with_any_part_in_memory`, and those of `medium.rs`.

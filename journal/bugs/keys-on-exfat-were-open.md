# Keys on exFAT were open to all

**Found by** a model that provisioned onto a card.

**Cause.** exFAT accepts any mode and keeps none. `provision` asked for 0600 and got 0777. The station called `chmod`, which succeeded, and logged that others could no longer read the keys.

**Fix.** The mode is read back. A list of file systems would miss FUSE and network ones, and would refuse a card that is mounted with `umask=077`, which is sound. Every key is written through
`create_private_file`, so the check is there, before the first byte: it covers `provision`, `rekey` and an epoch that comes over the air. A station whose folder stays open does not start.
It now also closes whatever a link in its folder leads to.

**Not seen.** A file system that reports a mode and does not enforce it.

**Tests.** Those of `folder.rs` use a `chmod` that does nothing, since a mount needs root. On a real exFAT image, `provision` and `station` refused, and `provision` worked with `umask=077`.

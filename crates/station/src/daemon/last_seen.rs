//! Leaves a [`LastSeen`] beside each socket of the API.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use quiet_mesh_client::LastSeen;
use rustix::fs::OFlags;

use super::Shared;
use super::disk::Disk;

impl Disk {
    /// If this fails, a correction that has to wait is only dated earlier than it need be.
    pub fn note_last_seen(&mut self, shared: &Shared) {
        let state = shared.lock();
        // With no clock, what was last proven stays true.
        let proven = state.node.resend().map(|it| it.unanswered);
        self.last_seen = proven.or(self.last_seen);
        let seen = LastSeen {
            fleet: state.identity.fleet_id().to_owned(),
            station: state.identity.id(),
            next_run: self.last_seen.unwrap_or(state.node.down_from()),
        };
        self.last_seen = Some(seen.next_run);
        drop(state);
        drop(write(self.folder.path(), &seen, 0o600));
        drop(self.shared_api.as_ref().map(|it| write(it, &seen, 0o640)));
    }
}

fn write(folder: &Path, seen: &LastSeen, mode: u32) -> io::Result<()> {
    let file = (File::options().write(true).create(true).truncate(false))
        .mode(mode)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
        .open(folder.join(LastSeen::FILE))?;
    file.write_all_at(seen.line().as_bytes(), 0)?;
    file.set_permissions(Permissions::from_mode(mode))
}

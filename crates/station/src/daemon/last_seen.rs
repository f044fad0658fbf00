//! Leaves a [`LastSeen`] beside each socket of the API.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use quiet_mesh_client::{LastSeen, SOCKET};
use rustix::fs::OFlags;

use super::Shared;
use super::disk::Disk;

impl Disk {
    /// If this fails, a correction that has to wait is only dated earlier than it need be.
    pub fn note_last_seen(&self, shared: &Shared) {
        let (identity, followed) = {
            let state = shared.lock();
            (state.identity.clone(), state.node.followed())
        };
        let fleet = identity.fleet_id().to_owned();
        // What a lost log had proven stays true.
        let earlier = || LastSeen::beside(&self.folder.socket()).filter(|it| it.fleet == fleet);
        // The clock would date a correction into a season that the rover has not heard of.
        let next_run = followed
            .map(|run| run + 1)
            .or_else(|| Some(earlier()?.next_run));
        let seen = LastSeen {
            next_run: next_run.unwrap_or(0),
            station: identity.id(),
            fleet,
        };
        drop(write(self.folder.path(), &seen, 0o600));
        drop(self.shared_api.as_ref().map(|it| write(it, &seen, 0o640)));
    }
}

fn write(folder: &Path, seen: &LastSeen, mode: u32) -> io::Result<()> {
    let file = (File::options().write(true).create(true).truncate(false))
        .mode(mode)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
        .open(folder.join(LastSeen::FILE))?;
    let first = LastSeen::first_beside(&folder.join(SOCKET)).filter(|it| it.fleet == seen.fleet);
    let text = seen.line() + &first.as_ref().unwrap_or(seen).line();
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_permissions(Permissions::from_mode(mode))
}

//! When each key was first sent from this machine, which a rover forgets with its log.
//!
//! Keys are spread over 256 files of JSON lines, which are only appended to. A key has one line for
//! the delivery that first sent it, and a second once any other has taken it up.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use quiet_mesh_core::Resend;
use quiet_mesh_private::{create_private_folder, open_private};

use crate::Status;

/// The folder in which the user's programs keep their state, and the Python client its notes.
pub(crate) fn default_folder() -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
    let in_home = || Some(std::env::home_dir()?.join(".local/state"));
    Some(
        named
            .map(PathBuf::from)
            .or_else(in_home)?
            .join("quiet-mesh"),
    )
}

/// Notes that a delivery is about to send `key` to the station with this `status`, unless it `has_noted`
/// that. Returns what the key's first sending knew, if another delivery has the key too.
pub(crate) fn note(
    folder: &Path,
    status: &Status,
    key: &str,
    has_noted: bool,
) -> io::Result<Option<Resend>> {
    let name = serde_json::to_vec(&(&status.fleet, status.station, key))?;
    let (name, folder) = (&blake3::hash(&name).to_hex()[..32], folder.join("keys"));
    create_private_folder(&folder)?;
    let mut file = open_private(
        &folder.join(&name[..2]),
        File::options().read(true).append(true).create(true),
    )?;
    file.lock()?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    // A torn line was never synced, so no sending followed it.
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().filter_map(|it| it.strip_prefix(name));
    let noted: Vec<Resend> = lines.flat_map(serde_json::from_str).collect();
    let first = noted.first().or(status.resend.as_ref());
    if let Some(first) = first.filter(|_| !has_noted && noted.len() < 2) {
        file.write_all(format!("\n{name} {}", serde_json::to_string(first)?).as_bytes())?;
        file.sync_data()?;
        if bytes.is_empty() {
            (folder.ancestors().take(2)).try_for_each(|it| File::open(it)?.sync_all())?;
        }
    }
    Ok((noted.first().cloned()).filter(|_| noted.len() > usize::from(has_noted)))
}

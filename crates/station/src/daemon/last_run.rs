use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use quiet_mesh_core::Run;
use quiet_mesh_private::{create_private_folder, open_private};

/// A note of the latest deadline that the station has seen pass.
///
/// An outcome is synced before its deadline, so the store cannot tell whether it may be shown. This
/// lets a station that restarts without a clock show it. It is a hint: it is never synced, and
/// counts for nothing if it is damaged.
pub(crate) struct LastRun {
    path: PathBuf,
    key: [u8; 32],
}

impl LastRun {
    pub fn open(path: PathBuf, fleet_id: &str) -> (Self, Option<Run>) {
        let key = blake3::derive_key("quiet-mesh last run, format 1", fleet_id.as_bytes());
        let note = LastRun { path, key };
        let bytes = fs::read(&note.path).unwrap_or_default();
        let run = bytes.first_chunk().copied().map(Run::from_le_bytes);
        let run = run.filter(|&run| note.bytes(run) == bytes);
        (note, run)
    }

    pub fn write(&self, run: Run) -> io::Result<()> {
        self.path.parent().map_or(Ok(()), create_private_folder)?;
        let file = open_private(&self.path, OpenOptions::new().write(true).create(true))?;
        file.write_all_at(&self.bytes(run), 0)
    }

    fn bytes(&self, run: Run) -> Vec<u8> {
        let run = run.to_le_bytes();
        [&run[..], blake3::keyed_hash(&self.key, &run).as_bytes()].concat()
    }
}

//! A station's current keys, as two checksummed copies that are overwritten one after the other.
//!
//! A power cut tears at most one copy. Unlike a rename, this leaves no old key in a freed block,
//! and works on a full disk.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::{Keys, Run};
use serde::Serialize;
use zeroize::Zeroizing;

use super::unsaved;

/// Each copy has a disk page to itself.
const COPY_LEN: usize = 4096;

/// The checksum follows the keys, which are padded to at least this.
const LEAST_LEN: usize = 128;

/// This byte of a copy marks keys that are spent. If the mark is lost, a station only waits for the next run.
const SPENT_AT: usize = COPY_LEN - 1;

fn stored_run(keys: &Keys) -> Run {
    keys.run() + Run::from(keys.is_spent())
}

pub(crate) struct KeyFile {
    path: PathBuf,
    binding: [u8; 32],
    /// The copy to overwrite next. The other one is known to be whole.
    spare: usize,
    /// The run that both copies are at. The file's time says when the station reached it.
    both_at: Option<Run>,
    /// The run that the later one was at when the file was opened.
    opened_at: Run,
}

impl KeyFile {
    /// The whole file for `keys`. They open only beside the identity whose digest is `binding`.
    pub fn image(keys: &Keys, binding: &[u8; 32]) -> Zeroizing<Vec<u8>> {
        let mut image = Zeroizing::new(vec![0; 2 * COPY_LEN]);
        let len = (postcard::to_slice(keys, &mut image).expect("a few keys")).len();
        let (content, rest) = image.split_at_mut(len.max(LEAST_LEN));
        rest[..blake3::OUT_LEN].copy_from_slice(blake3::keyed_hash(binding, content).as_bytes());
        image[SPENT_AT] = keys.is_spent().into();
        image.copy_within(..COPY_LEN, COPY_LEN);
        image
    }

    /// Reads the later of the whole copies.
    pub fn open(path: &Path, binding: [u8; 32]) -> Result<(Self, Keys)> {
        let file = unsaved::read(path)?;
        let read = |copy: usize| {
            let bytes = file.chunks_exact(COPY_LEN).nth(copy)?;
            let (mut keys, rest): (Keys, _) = postcard::take_from_bytes(bytes).ok()?;
            if bytes[SPENT_AT] == 1 {
                keys.mark_spent();
            }
            let (content, rest) = bytes.split_at(LEAST_LEN.max(bytes.len() - rest.len()));
            let sum = rest.get(..blake3::OUT_LEN)?;
            (blake3::keyed_hash(&binding, content) == *sum).then_some((copy, keys))
        };
        let copies = [0, 1].map(read);
        let [first, second] = [0, 1].map(|at| copies[at].as_ref().map(|it| stored_run(&it.1)));
        let latest = copies
            .into_iter()
            .flatten()
            .max_by_key(|it| stored_run(&it.1));
        let (copy, keys) = latest.context("it is damaged, or a file beside it has changed")?;
        let spare = 1 - copy;
        let file = KeyFile {
            path: path.into(),
            binding,
            spare,
            both_at: first.filter(|_| first == second),
            opened_at: stored_run(&keys),
        };
        Ok((file, keys))
    }

    /// Puts `keys` in the place of the earlier ones.
    pub fn save(&mut self, keys: &Keys) -> io::Result<()> {
        if self.both_at == Some(stored_run(keys)) {
            return Ok(());
        }
        // To finish a write that a crash broke off reaches no new run, so the file keeps its time.
        let reached =
            (self.opened_at == stored_run(keys)).then(|| self.path.metadata()?.modified());
        self.overwrite_with(keys)?;
        if let Some(Ok(time)) = reached {
            drop(File::open(&self.path).and_then(|it| it.set_modified(time)));
        }
        Ok(())
    }

    /// The same, though they are at the same run.
    pub fn overwrite_with(&mut self, keys: &Keys) -> io::Result<()> {
        let image = Self::image(keys, &self.binding);
        if unsaved::write(&self.path, &image) {
            return Ok(());
        }
        // Opened each time, since a disk that was read-only may have been mended.
        let file = OpenOptions::new().write(true).open(&self.path)?;
        for _ in 0..2 {
            let offset = (self.spare * COPY_LEN) as u64;
            file.write_all_at(&image[..COPY_LEN], offset)?;
            file.sync_data()?;
            self.spare = 1 - self.spare;
        }
        self.both_at = Some(stored_run(keys));
        Ok(())
    }
}

/// Overwrites the keys in the file at `path` with nothing.
pub(super) fn overwrite(path: &Path) -> io::Result<()> {
    let file = OpenOptions::new().write(true).open(path)?;
    file.write_all_at(&vec![0; file.metadata()?.len() as usize], 0)?;
    file.sync_data()
}

/// The bytes of a value that holds keys, in a buffer that has never grown and so left no copy.
pub(super) fn secret_bytes(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let mut bytes = Zeroizing::new(vec![0; COPY_LEN]);
    let len = (postcard::to_slice(value, &mut bytes).expect("a few keys")).len();
    bytes.truncate(len);
    bytes
}

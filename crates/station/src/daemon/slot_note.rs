//! The file that tells the next start how far this one has played.
//!
//! It is overwritten as the clock goes, with no sync. The kernel keeps such a write when a process
//! is killed but not when the power is cut, so the note names the kernel's boot.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use quiet_mesh_core::Time;
use serde::{Deserialize, Serialize};

use crate::Volume;
use crate::fleet::{Identity, USED_SLOTS};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

// The file is the format, the boot id, the marks, and a checksum of the marks.
const FORMAT: u8 = 1;
const BOOT_LEN: usize = 36;
const MARKS_LEN: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Marks {
    /// The latest reading that the station has followed.
    pub seen: Time,
    /// Any block before this may have been played, though `seen` is earlier.
    pub silent_until: Time,
    /// No frame is sealed for a slot from this one on until the note has moved.
    pub claimed_until: Time,
}

impl Marks {
    pub const UNUSED: Marks = Marks {
        seen: Time::BeforeFirstRun,
        silent_until: Time::BeforeFirstRun,
        claimed_until: Time::BeforeFirstRun,
    };
}

/// What a start finds in the note's place.
pub(super) enum Found {
    Current(Marks),
    /// Later marks may have been lost.
    FromEarlierBoot(Marks),
    /// Or unreadable, or of another format.
    Damaged,
    Nothing,
}

pub(super) struct SlotNote {
    path: PathBuf,
    file: io::Result<File>,
    boot: Option<[u8; BOOT_LEN]>,
    key: [u8; 32],
}

impl SlotNote {
    /// Opens the note beside the keys that it is about, where losing the store does not touch it.
    pub fn open(identity: &Identity) -> (Self, Found) {
        let path = identity.path.join(USED_SLOTS);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let is_new = matches!(path.try_exists(), Ok(false));
        let note = SlotNote {
            file: options.open(&path),
            boot: (fs::read(BOOT_ID).ok()).and_then(|id| id.first_chunk().copied()),
            key: blake3::derive_key("quiet-mesh used slots", identity.card.key_id.as_bytes()),
            path,
        };
        let found = match is_new {
            true => Found::Nothing,
            false => note.read().unwrap_or(Found::Damaged),
        };
        (note, found)
    }

    /// Writes this start's first marks.
    pub fn begin(&self, marks: Marks) {
        let bytes = self.bytes(marks);
        let begin = |file: &File| {
            file.write_all_at(&bytes, 0)?;
            file.set_len(bytes.len() as u64)
        };
        let begun = self.file.as_ref().map_err(|error| error.kind().into());
        if let Err(error) = begun.and_then(begin) {
            let path = self.path.display();
            log::warn!("cannot write {path}, so a restart may sit out its run: {error}");
        }
    }

    pub fn write(&self, marks: Marks, volume: &dyn Volume) {
        if let Ok(file) = &self.file
            && volume.overwrite(file, &self.bytes(marks)).is_err()
        {
            // The next start would trust the old marks. An empty note makes it wary.
            let _ = file.set_len(0);
        }
    }

    fn read(&self) -> Option<Found> {
        let mut bytes = Vec::new();
        self.file.as_ref().ok()?.read_to_end(&mut bytes).ok()?;
        let (boot, rest) = bytes.strip_prefix(&[FORMAT])?.split_first_chunk()?;
        let (marks, sum) = rest.split_at_checked(MARKS_LEN)?;
        let is_whole = blake3::keyed_hash(&self.key, marks) == *sum;
        let marks = postcard::from_bytes(marks).ok().filter(|_| is_whole)?;
        Some(match self.boot == Some(*boot) {
            true => Found::Current(marks),
            false => Found::FromEarlierBoot(marks),
        })
    }

    fn bytes(&self, marks: Marks) -> Vec<u8> {
        let mut content = [0; MARKS_LEN];
        postcard::to_slice(&marks, &mut content).expect("three times of 21 bytes at most");
        let sum = blake3::keyed_hash(&self.key, &content);
        let boot = self.boot.unwrap_or([0; BOOT_LEN]);
        [&[FORMAT][..], &boot, &content, sum.as_bytes()].concat()
    }
}

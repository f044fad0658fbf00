//! A rover's records on its disk, one file each. Like the log, they lie both with the identity and with the store, so
//! they outlast the loss of either.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use quiet_mesh_core::reports::{Progress, Queued};
use quiet_mesh_private::create_private;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Folder;
use crate::fleet::Identity;
use crate::folder::{create_private_folder, replace_file, sync};

const PROGRESS: &str = "progress";

/// Fields that an earlier release did not write read as zeros.
const MISSING_FIELDS: [u8; 8] = [0; 8];

#[derive(Clone)]
pub(crate) struct Queue {
    copies: [PathBuf; 2],
    /// Has the place of the last record that was saved. It lies outside both, and so shows their loss.
    last_place: PathBuf,
}

/// The thread that [erases](Queue::erase) records, if any has.
pub(crate) type Eraser = Option<JoinHandle<()>>;

/// What a start finds.
pub(crate) struct Found {
    /// In their order.
    pub records: Vec<Queued>,
    pub progress: Progress,
    /// The places of those that the rover has let go of, and whose files are yet to be [erased](Queue::erase).
    pub forgotten: Vec<u64>,
    /// Whether a record is in neither copy.
    pub has_lost: bool,
}

impl Queue {
    pub fn of(folder: &Folder, identity: &Identity) -> Queue {
        // The store's card may have been another rover's, or that of earlier hardware.
        let (id, fleet) = (identity.id(), &identity.fleet);
        let owner = format!("{}-{id}-{}", identity.fleet_id(), fleet.joined(id));
        Queue {
            copies: [
                folder.identity().join("records"),
                folder.path().join("state/records").join(owner),
            ],
            last_place: folder.identity().join("last-record"),
        }
    }

    /// Takes each record from a copy that has it. A file that is damaged in both is left for the operator.
    pub fn load(&self) -> Found {
        let progress = self.copies.iter().filter_map(|it| read(&it.join(PROGRESS)));
        let progress = progress.reduce(Progress::later).unwrap_or_default();
        let files = self
            .copies
            .iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten();
        let places =
            BTreeSet::from_iter(files.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let (mut records, mut has_lost) = (Vec::new(), false);
        // A copy that is old may still have earlier ones. If that record is gone, these are of a new chain.
        let first = places.get(&progress.first_place()).copied().unwrap_or(0);
        for &place in places.range(first..) {
            let files = self.files(place);
            if let Some(queued) = files.iter().find_map(|it| read(it)) {
                records.push(queued);
            } else {
                log::error!("{} is damaged", files[0].display());
                has_lost = true;
            }
        }
        if read::<u64>(&self.last_place) > places.last().copied() {
            has_lost = true;
            drop(fs::remove_file(&self.last_place));
        }
        Found {
            records,
            progress,
            forgotten: places.range(..first).copied().collect(),
            has_lost,
        }
    }

    /// Gives each copy the `records` that it lacks.
    pub fn mend(&self, records: &[Queued]) -> io::Result<()> {
        for queued in records {
            let files = self.files(queued.record.place);
            let mut lacking = files.iter().filter(|it| read(it).as_ref() != Some(queued));
            lacking.try_for_each(|it| write_synced(it, queued))?;
        }
        Ok(())
    }

    /// Returns once both copies would outlast a power cut.
    pub fn save(&self, queued: &Queued) -> io::Result<()> {
        let files = self.files(queued.record.place);
        let saved = files.iter().try_for_each(|it| write_synced(it, queued));
        // The next record may get another place, and must not follow this one at the next start.
        saved.inspect_err(|_| files.iter().for_each(|it| drop(fs::remove_file(it))))?;
        drop(write_unsynced(&self.last_place, &queued.record.place));
        Ok(())
    }

    /// Syncs nothing, since the run's outcome would wait. Base camp's answers make up for what is lost of it.
    pub fn note(&self, progress: Progress) -> io::Result<()> {
        let noted = self
            .copies
            .each_ref()
            .map(|it| write_unsynced(&it.join(PROGRESS), &progress));
        noted.into_iter().collect()
    }

    /// Removes the files of `forgotten` records on a thread of its own, since a backup can free thousands at once. No
    /// later record has such a place, and a start finds any that are left. It waits for an `earlier` such thread, so
    /// that those have no gap.
    pub fn erase(&self, forgotten: Vec<u64>, earlier: Eraser) -> Eraser {
        if forgotten.is_empty() {
            return earlier;
        }
        let queue = self.clone();
        let files = forgotten.into_iter().flat_map(move |it| queue.files(it));
        let erase = || {
            drop(earlier.map(JoinHandle::join));
            files.for_each(|it| drop(fs::remove_file(it)));
        };
        thread::Builder::new().spawn(erase).ok()
    }

    fn files(&self, place: u64) -> [PathBuf; 2] {
        self.copies.each_ref().map(|it| it.join(place.to_string()))
    }
}

fn write_synced(file: &Path, queued: &Queued) -> io::Result<()> {
    let folder = file.with_file_name("");
    if !folder.is_dir() {
        create_private_folder(&folder)?;
        sync(&folder.join("../.."))?;
    }
    sync(&folder.join(".."))?;
    replace_file(file, &checked(queued))
}

fn write_unsynced(file: &Path, value: &impl Serialize) -> io::Result<()> {
    let new = file.with_extension("new");
    create_private(&new)?.write_all(&checked(value))?;
    fs::rename(new, file)
}

fn checked(value: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_allocvec(value).expect("plain data");
    [&crc32fast::hash(&bytes).to_le_bytes()[..], &bytes].concat()
}

fn read<T: DeserializeOwned>(file: &Path) -> Option<T> {
    let bytes = fs::read(file).ok()?;
    let (sum, bytes) = bytes.split_first_chunk()?;
    (crc32fast::hash(bytes).to_le_bytes() == *sum).then_some(())?;
    postcard::from_bytes(&[bytes, &MISSING_FIELDS].concat()).ok()
}

#[test]
fn neither_a_note_nor_a_start_waits_for_forgotten_records_to_be_erased() {
    use quiet_mesh_core::reports::Reporter;

    let dir = tempfile::TempDir::new().unwrap();
    let queue = Queue {
        copies: ["identity/records", "state/records"].map(|it| dir.path().join(it)),
        last_place: dir.path().join("last-record"),
    };
    let mut reporter = Reporter::new(0, [0; 32], Vec::new(), Progress::default());
    let saved = ["a", "b", "c"].map(|key| {
        let queued = reporter.admit(key.into(), vec![], 1).unwrap().unwrap();
        queue.save(&queued).unwrap();
        reporter.add(queued.clone());
        queued
    });
    let places = saved.each_ref().map(|it| it.record.place);
    let on_disk = || places.map(|it| queue.files(it).iter().filter(|it| it.exists()).count());
    let kept = Reporter::new(0, [0; 32], saved[2..].into(), Progress::default());
    queue.note(kept.progress()).unwrap();
    // The station dies after it has erased some.
    queue
        .erase(places[..1].into(), None)
        .unwrap()
        .join()
        .unwrap();
    let found = queue.load();
    assert_eq!((&found.records[..], found.has_lost), (&saved[2..], false));
    assert_eq!(on_disk(), [0, 2, 2]);
    queue.erase(found.forgotten, None).unwrap().join().unwrap();
    assert_eq!(on_disk(), [0, 0, 2]);
}

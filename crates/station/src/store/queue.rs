//! A rover's records on its disk, one file each. They lie with the identity, so a lost or restored store loses none.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use quiet_mesh_core::reports::{Progress, Queued};
use quiet_mesh_private::create_private;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Folder;
use crate::folder::{create_private_folder, replace_file, sync};

const PROGRESS: &str = "progress";

#[derive(Clone)]
pub(crate) struct Queue(PathBuf);

impl Queue {
    pub fn of(folder: &Folder) -> Queue {
        Queue(folder.identity().join("records"))
    }

    /// In their order, with none for a file that cannot be read. That is left for the operator.
    pub fn load(&self) -> (Vec<Option<Queued>>, Progress) {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let places =
            BTreeSet::from_iter(files.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let queued = places.into_iter().map(|it| self.file(it)).map(|file| {
            let queued = read(&file);
            (queued.is_none()).then(|| log::error!("{} is damaged", file.display()));
            queued
        });
        let queued = queued.collect();
        (queued, read(&self.0.join(PROGRESS)).unwrap_or_default())
    }

    /// Returns once it would outlast a power cut.
    pub fn save(&self, queued: &Queued) -> io::Result<()> {
        create_private_folder(&self.0)?;
        sync(&self.0.join(".."))?;
        replace_file(&self.file(queued.record.place), &checked(queued))
    }

    /// Syncs nothing, since the run's outcome would wait. Base camp's answers make up for what is lost of it.
    pub fn note(&self, progress: Progress, forgotten: &[u64]) -> io::Result<()> {
        let new = self.0.join(PROGRESS).with_extension("new");
        let noted = create_private(&new).and_then(|mut it| it.write_all(&checked(&progress)));
        let noted = noted.and_then(|()| fs::rename(new, self.0.join(PROGRESS)));
        (forgotten.iter()).for_each(|&place| drop(fs::remove_file(self.file(place))));
        noted
    }

    fn file(&self, place: u64) -> PathBuf {
        self.0.join(place.to_string())
    }
}

fn checked(value: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_allocvec(value).expect("plain data");
    [&crc32fast::hash(&bytes).to_le_bytes()[..], &bytes].concat()
}

fn read<T: DeserializeOwned>(file: &Path) -> Option<T> {
    let bytes = fs::read(file).ok()?;
    let (sum, bytes) = bytes.split_first_chunk()?;
    (crc32fast::hash(bytes).to_le_bytes() == *sum).then(|| postcard::from_bytes(bytes).ok())?
}

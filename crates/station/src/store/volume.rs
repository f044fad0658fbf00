use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use redb::StorageBackend;
use redb::backends::FileBackend;

use crate::folder::{create_private_file, create_private_folder, remove_if_present, sync};

/// Where a [`RedbStore`](crate::RedbStore) keeps its bytes: a file, or a test's failing disk.
pub trait Volume: Send + Sync + 'static {
    /// The store's bytes, or `None` if there is no store. It is called again after each failure.
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>>;

    /// Makes a store that holds `image`, durably, and either whole or not at all.
    fn create(&self, image: &[u8]) -> io::Result<()>;

    /// Writes a station's note of its used slots, which lies on the same disk, with no sync.
    fn overwrite(&self, note: &File, bytes: &[u8]) -> io::Result<()> {
        note.write_all_at(bytes, 0)
    }
}

/// A store in the file at this path.
#[derive(Clone, Debug)]
pub struct FileVolume(pub PathBuf);

impl Volume for FileVolume {
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>> {
        match OpenOptions::new().read(true).write(true).open(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Ok(Some(Arc::new(FileBackend::new(file?)))),
        }
    }

    fn create(&self, image: &[u8]) -> io::Result<()> {
        let draft = self.0.with_extension("new");
        self.0.parent().map_or(Ok(()), create_private_folder)?;
        remove_if_present(&draft)?;
        create_private_file(&draft, image)?.sync_all()?;
        fs::rename(&draft, &self.0)?;
        // The store's folder may be new as well.
        self.0.ancestors().skip(1).take(2).try_for_each(sync)
    }
}

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustix::fs::{Advice, fadvise, syncfs};

use crate::folder::{create_private_file, create_private_folder, remove_if_present, sync};

/// Where a [`RedbStore`](crate::RedbStore) keeps its bytes: a file, or a test's failing disk.
pub trait Volume: Send + Sync + 'static {
    /// The store's bytes, or `None` if there is no store. It is called again for each write.
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>>;

    /// Makes a store that holds `image`, durably, and either whole or not at all.
    fn create(&self, image: &[u8]) -> io::Result<()>;

    /// A number that changes when another file takes the store's name.
    fn inode(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// Makes the store's name outlast a power cut. A backup may just have been given it.
    fn sync_name(&self) -> io::Result<()> {
        Ok(())
    }

    /// Has later reads come from the disk itself.
    fn forget_cache(&self) -> io::Result<()> {
        Ok(())
    }
}

/// A store in the file at this path.
#[derive(Clone, Debug)]
pub struct FileVolume(pub PathBuf);

impl Volume for FileVolume {
    fn open(&self) -> io::Result<Option<Arc<dyn StorageBackend>>> {
        match OpenOptions::new().read(true).write(true).open(&self.0) {
            Ok(file) => Ok(Some(Arc::new(FileBackend::new(file)))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => {
                let file = FileBackend::new(File::open(&self.0)?);
                Ok(Some(Arc::new(ReadOnly(file, error))))
            }
        }
    }

    fn create(&self, image: &[u8]) -> io::Result<()> {
        let draft = self.0.with_extension("new");
        self.0.parent().map_or(Ok(()), create_private_folder)?;
        remove_if_present(&draft)?;
        create_private_file(&draft, image)?.sync_all()?;
        fs::rename(&draft, &self.0)?;
        self.sync_name()
    }

    fn inode(&self) -> io::Result<u64> {
        Ok(fs::metadata(&self.0)?.ino())
    }

    fn sync_name(&self) -> io::Result<()> {
        let path = fs::canonicalize(&self.0)?;
        let device = fs::metadata(&path)?.dev();
        // The store's folder, or the station's, may be what was put in place.
        for folder in path.ancestors().skip(1).take(3) {
            if fs::metadata(folder)?.dev() != device {
                break;
            }
            match sync(folder) {
                // A station's user need not be able to list the folders above its own.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                    syncfs(File::open(&path)?)?
                }
                synced => synced?,
            }
        }
        Ok(())
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(fadvise(File::open(&self.0)?, 0, None, Advice::DontNeed)?)
    }
}

/// A file that can be read, and why it cannot be written.
#[derive(Debug)]
struct ReadOnly(FileBackend, io::Error);

impl StorageBackend for ReadOnly {
    fn len(&self) -> Result<u64, BackendError> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.read(offset, out)
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        self.sync_data()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Err(io::Error::new(self.1.kind(), self.1.to_string()).into())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        self.sync_data()
    }
}

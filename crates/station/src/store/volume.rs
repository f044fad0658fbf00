use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, RwLock};

use rustix::fs::{Advice, fadvise, syncfs};

use super::NO_PANIC;
use crate::folder::{create_private_file, create_private_folder, remove_if_present, sync};

/// An open file.
#[expect(clippy::len_without_is_empty)]
pub trait Bytes: Send + Sync {
    /// Its length.
    fn len(&self) -> io::Result<u64>;

    /// Fills `out` from `offset` on.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;

    /// Puts `data` at `offset`, which may be past the end.
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes what was written outlast a power cut.
    fn sync(&self) -> io::Result<()>;

    /// A number that another file of the same name does not have.
    fn inode(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// Has later reads come from the disk itself.
    fn forget_cache(&self) -> io::Result<()> {
        Ok(())
    }
}

/// Where a [`DiskStore`](crate::DiskStore) keeps a file: under a path, or on a test's failing disk.
pub trait Volume: Send + Sync + 'static {
    /// The file, if there is one. It is called again for each write.
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>>;

    /// An empty file, which is to take that one's place.
    fn draft(&self) -> io::Result<Arc<dyn Bytes>>;

    /// Gives the draft the file's name, in one step.
    fn install(&self) -> io::Result<()>;

    /// Frees the room of a draft that could not be finished.
    fn discard(&self) {}

    /// Makes the file's name outlast a power cut.
    fn sync_name(&self) -> io::Result<()> {
        Ok(())
    }
}

/// The file at this path.
#[derive(Clone, Debug)]
pub struct FileVolume(pub PathBuf);

impl FileVolume {
    /// Where the file lies, though the path is a link to another disk, and where its draft does.
    fn places(&self) -> [PathBuf; 2] {
        let path = fs::canonicalize(&self.0).unwrap_or_else(|_| self.0.clone());
        let draft = path.with_extension("new");
        [path, draft]
    }
}

impl Volume for FileVolume {
    fn open(&self) -> io::Result<Option<Arc<dyn Bytes>>> {
        match OpenOptions::new().read(true).write(true).open(&self.0) {
            Ok(file) => Ok(Some(Arc::new(OpenFile(file, None)))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Ok(Some(Arc::new(OpenFile(File::open(&self.0)?, Some(error))))),
        }
    }

    fn draft(&self) -> io::Result<Arc<dyn Bytes>> {
        let [_, draft] = self.places();
        draft.parent().map_or(Ok(()), create_private_folder)?;
        remove_if_present(&draft)?;
        Ok(Arc::new(OpenFile(create_private_file(&draft, &[])?, None)))
    }

    fn install(&self) -> io::Result<()> {
        let [path, draft] = self.places();
        fs::rename(draft, path)
    }

    fn discard(&self) {
        // The next draft takes its place in any case.
        let _ = fs::remove_file(&self.places()[1]);
    }

    fn sync_name(&self) -> io::Result<()> {
        let path = fs::canonicalize(&self.0)?;
        let device = fs::metadata(&path)?.dev();
        // The file's folder, or the station's, may be what was put in place.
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
}

/// A file, and why it cannot be written.
struct OpenFile(File, Option<io::Error>);

impl OpenFile {
    fn writable(&self) -> io::Result<&File> {
        let refusal = |error: &io::Error| Err(io::Error::new(error.kind(), error.to_string()));
        self.1.as_ref().map_or(Ok(&self.0), refusal)
    }
}

impl Bytes for OpenFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(out, offset)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.writable()?.write_all_at(data, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.writable()?.sync_data()
    }

    fn inode(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.ino())
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(fadvise(&self.0, 0, None, Advice::DontNeed)?)
    }
}

/// A file in memory.
impl Bytes for RwLock<Vec<u8>> {
    fn len(&self) -> io::Result<u64> {
        Ok(RwLock::read(self).expect(NO_PANIC).len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let bytes = RwLock::read(self).expect(NO_PANIC);
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), out)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut bytes = RwLock::write(self).expect(NO_PANIC);
        let mut cursor = io::Cursor::new(&mut *bytes);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, data)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

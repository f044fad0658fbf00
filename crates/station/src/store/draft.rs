use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use redb::{BackendError, StorageBackend};

type Result<T> = std::result::Result<T, BackendError>;

/// Reads the backend, and keeps its own writes in memory.
#[derive(Debug)]
pub(super) struct Draft {
    base: Arc<dyn StorageBackend>,
    changes: Mutex<Changes>,
}

#[derive(Debug)]
struct Changes {
    len: u64,
    /// The base's bytes from here on have been cut off.
    base_len: u64,
    writes: Vec<(u64, Vec<u8>)>,
}

impl Draft {
    pub fn over(base: Arc<dyn StorageBackend>) -> Result<Self> {
        let len = base.len()?;
        let changes = Mutex::new(Changes {
            len,
            base_len: len,
            writes: Vec::new(),
        });
        Ok(Draft { base, changes })
    }

    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.changes.lock().expect("no thread has panicked")
    }
}

impl StorageBackend for Draft {
    fn len(&self) -> Result<u64> {
        Ok(self.changes().len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        let changes = self.changes();
        let end = offset.saturating_add(out.len() as u64);
        if end > changes.len {
            return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
        }
        let in_base = end.min(changes.base_len).saturating_sub(offset);
        let (old, new) = out.split_at_mut(in_base as usize);
        if !old.is_empty() {
            self.base.read(offset, old)?;
        }
        new.fill(0);
        for (at, data) in &changes.writes {
            let (from, to) = (offset.max(*at), end.min(at + data.len() as u64));
            if from < to {
                let overlap = &data[(from - at) as usize..(to - at) as usize];
                out[(from - offset) as usize..][..overlap.len()].copy_from_slice(overlap);
            }
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<()> {
        let mut changes = self.changes();
        changes.len = len;
        changes.base_len = changes.base_len.min(len);
        for (at, data) in &mut changes.writes {
            data.truncate(len.saturating_sub(*at) as usize);
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<()> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        let mut changes = self.changes();
        changes.len = changes.len.max(offset + data.len() as u64);
        changes.writes.push((offset, data.to_vec()));
        Ok(())
    }
}

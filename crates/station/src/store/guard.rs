use std::io::{self, ErrorKind};
use std::sync::Arc;

use redb::{BackendError, StorageBackend};

type Result<T> = std::result::Result<T, BackendError>;

/// Where redb keeps three flags, one of which names the current commit.
const FLAGS_OFFSET: u64 = 9;

/// Guards the one byte that redb does not checksum: a flipped bit there would silently undo the
/// last commit. On the disk, the byte's upper half is the complement of its lower half, so the
/// guard is written as atomically as the flags.
///
/// It never closes the backend, which outlives the databases that are opened on it.
#[derive(Debug)]
pub(super) struct Guarded(pub Arc<dyn StorageBackend>);

impl StorageBackend for Guarded {
    fn len(&self) -> Result<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<()> {
        self.0.read(offset, out)?;
        if let Some(at) = flags_in(offset, out) {
            let flags = out[at] & 0x0f;
            if out[at] != guarded(flags) {
                return Err(io::Error::new(ErrorKind::InvalidData, "its header is damaged").into());
            }
            out[at] = flags;
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<()> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Result<()> {
        self.0.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        let Some(at) = flags_in(offset, data) else {
            return self.0.write(offset, data);
        };
        assert!(data[at] <= 0x0f, "redb uses the upper half of its flags");
        let mut data = data.to_vec();
        data[at] = guarded(data[at]);
        self.0.write(offset, &data)
    }
}

fn flags_in(offset: u64, bytes: &[u8]) -> Option<usize> {
    let at = FLAGS_OFFSET.checked_sub(offset)? as usize;
    (at < bytes.len()).then_some(at)
}

fn guarded(flags: u8) -> u8 {
    flags | !flags << 4
}

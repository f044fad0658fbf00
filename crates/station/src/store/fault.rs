use std::io::{self, ErrorKind};

use quiet_mesh_core::StoreError;

/// What is wrong with a store, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    /// The store may be sound.
    #[error("{0}")]
    Disk(String),
    #[error(
        "state/store.redb is damaged ({0}). With the station stopped, put a backup there, or move \
         it away and the station will recover its input from its log and the mesh"
    )]
    Damaged(String),
    #[error("state/store.redb was removed or replaced while the station ran: restart the station")]
    Replaced,
}

impl Fault {
    /// The fault that `error` shows, if it is the disk's or the file's.
    pub fn behind(error: &StoreError) -> Option<Fault> {
        match error {
            StoreError::Backend(cause) => cause.downcast_ref().cloned(),
            StoreError::Damaged(record) => Some(Fault::Damaged(format!("at record {record:?}"))),
            StoreError::Format(_) | StoreError::Foreign(_) => None,
        }
    }
}

impl From<Fault> for StoreError {
    fn from(fault: Fault) -> Self {
        StoreError::Backend(fault.into())
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => Fault::Damaged(error.to_string()),
            _ => Fault::Disk(error.to_string()),
        }
    }
}

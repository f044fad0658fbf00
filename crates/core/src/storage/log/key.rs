use alloc::string::String;

use serde::{Deserialize, Serialize};

/// How a client names an input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// It gave no key.
    None,
    /// The key.
    Text(String),
    /// The first bytes of the key's BLAKE3, where nothing more is known.
    Hash([u8; 16]),
}

impl Key {
    /// What the log files it under.
    pub(crate) fn hash(&self) -> Option<u64> {
        self.digest().map(short)
    }

    fn digest(&self) -> Option<[u8; 16]> {
        match self {
            Key::None => None,
            Key::Text(text) => Some(digest(text)),
            Key::Hash(digest) => Some(*digest),
        }
    }

    pub(crate) fn is(&self, key: &str) -> bool {
        match self {
            Key::Text(text) => text == key,
            _ => self.digest() == Some(digest(key)),
        }
    }
}

fn digest(key: &str) -> [u8; 16] {
    blake3::hash(key.as_bytes()).as_bytes().as_chunks().0[0]
}

fn short(digest: [u8; 16]) -> u64 {
    u64::from_le_bytes(digest.as_chunks().0[0])
}

pub(crate) fn hash_key(key: &str) -> u64 {
    short(digest(key))
}

//! The keys that a log has taken lately. A client that keeps keys for good compares its own with them.

use alloc::string::String;
use alloc::vec::Vec;

use super::Stamp;
use super::key::{Key, hash_key};
use super::records::State;
use crate::{Inquiry, Store, StoreError};

/// Some of the keys that a log has taken since a stamp, newest first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TakenKeys {
    /// Their [digests](Self::digest).
    pub digests: Vec<u64>,
    /// Their texts, but for those of which an earlier release kept only a digest.
    pub texts: Vec<String>,
    /// The place before which the rest lie, if there may be more.
    pub before: Option<u64>,
    /// Whether the log has each key that was first sent since then, and that a run may have counted.
    /// None while it recovers, and cannot tell.
    pub is_whole: Option<bool>,
}

impl TakenKeys {
    /// What a key is listed as.
    pub fn digest(key: &str) -> u64 {
        hash_key(key)
    }
}

impl Inquiry {
    /// Looks at up to `most` inputs `before` a place, for those that were due in the run of `since` or later.
    pub fn keys_since(
        &self,
        since: Stamp,
        before: Option<u64>,
        most: u64,
        store: &dyn Store,
    ) -> Result<TakenKeys, StoreError> {
        let log = &self.keeper.log;
        let end = before.map_or(log.len, |it| it.min(log.len));
        let start = end.saturating_sub(most).max(log.kept_from);
        let owns_row = self.keeper.standing.term().is_some() && !self.is_stale;
        let mut taken = TakenKeys {
            digests: Vec::new(),
            texts: Vec::new(),
            before: Some(start).filter(|&it| it > log.kept_from),
            is_whole: owns_row.then(|| !log.is_within_watermark(since)),
        };
        for place in (start..end).rev() {
            match log.get(place, store)? {
                // Held inputs are due in their order.
                Some(input) if input.due < since.run && input.state == State::Held => {
                    taken.before = None;
                    break;
                }
                Some(input) if input.due >= since.run => {
                    taken.digests.extend(input.key.hash());
                    if let Key::Text(text) = input.key {
                        taken.texts.push(text);
                    }
                }
                _ => {}
            }
        }
        Ok(taken)
    }
}

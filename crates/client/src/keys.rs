//! The keys that a station has taken lately.

use quiet_mesh_core::Stamp;
use serde::{Deserialize, Serialize};

use crate::notes::checksum;
use crate::{Client, Error};

/// Some of the keys that a station has taken since a run, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    /// Each one's [digest](Self::digest).
    pub digests: Vec<String>,
    /// Each one's CRC-32 in hex, for a client that has no BLAKE3.
    #[serde(default)]
    pub checksums: Vec<String>,
    /// What to ask for the next page with, if there may be one.
    pub before: Option<u64>,
    /// Whether the station has each key that was first sent since then, and that a run may have counted.
    /// None while it recovers, and cannot tell.
    pub whole: Option<bool>,
}

impl KeyPage {
    /// What a key is listed as: the first 8 bytes of its BLAKE3, in hex.
    pub fn digest(key: &str) -> String {
        Self::hex(quiet_mesh_core::TakenKeys::digest(key))
    }

    fn hex(digest: u64) -> String {
        format!("{:016x}", digest.swap_bytes())
    }
}

impl From<quiet_mesh_core::TakenKeys> for KeyPage {
    fn from(taken: quiet_mesh_core::TakenKeys) -> Self {
        KeyPage {
            digests: taken.digests.into_iter().map(Self::hex).collect(),
            checksums: taken.texts.iter().map(|it| checksum(it)).collect(),
            before: taken.before,
            whole: taken.is_whole,
        }
    }
}

impl Client {
    /// The keys that the station has taken `since` then: the first page, or the one `before` a place.
    pub fn keys_since(&self, since: Stamp, before: Option<u64>) -> Result<KeyPage, Error> {
        let Stamp { epoch, run } = since;
        let page = before.map_or(String::new(), |it| format!("&before={it}"));
        self.send(&format!("GET /v1/keys?run={run}&epoch={epoch}{page}"))?
            .finish()
    }

    /// The checksums on all those pages, each after a space.
    pub(crate) fn checksums_since(&self, since: Stamp) -> Result<String, Error> {
        let (mut checksums, mut before) = (String::new(), None);
        loop {
            let page = match self.keys_since(since, before) {
                // A station of 0.14.0 or before lists none.
                Err(Error::Refused(it)) if it.error == "not-found" => return Ok(checksums),
                page => page?,
            };
            checksums.extend(page.checksums.iter().flat_map(|it| [" ", it]));
            before = page.before;
            if before.is_none() {
                return Ok(checksums);
            }
        }
    }
}

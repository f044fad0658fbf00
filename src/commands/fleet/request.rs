//! What a `fleet` command notes in its epoch's folder, so that a repeat finishes it and does no more.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};
use quiet_mesh_core::StationId;
use quiet_mesh_private::create_private_file;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const REQUEST: &str = "request.json";

/// Present until the command has ended well.
const UNTOLD: &str = "untold";

/// What was asked, and what the operator is told of it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Request {
    /// Tells the change from any other. One that was read from a pipe has no name.
    pub asked: Option<String>,
    /// The command itself, for a theft that [overtakes](super::overtaken) it.
    pub command: Value,
    /// What it changes, for programs and for people.
    pub changes: Value,
    pub lines: Vec<String>,
    /// The rovers and the floor that it leaves unserved.
    pub unserved: Value,
    /// Where each new relay is to stand.
    pub places: BTreeMap<StationId, String>,
    /// The crew's other steps.
    pub crew: Vec<String>,
}

impl Request {
    /// Only an epoch that a `fleet` command made has one.
    pub fn of(folder: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(folder.join(REQUEST)).ok()?).ok()
    }

    pub fn write_to(&self, folder: &Path) -> Result<()> {
        let write =
            |name, content: &[u8]| create_private_file(&folder.join(name), content).map(drop);
        write(REQUEST, &serde_json::to_vec(self)?)
            .and_then(|()| write(UNTOLD, &[]))
            .with_context(|| format!("cannot write to {}", folder.display()))
    }
}

/// Names a change by its `words` and the content of a file, or of a folder's files. A pipe can be read only once.
pub(super) fn with_content(words: &str, path: &Path) -> Option<String> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let mut files = BTreeSet::from_iter(entries.map(|it| it.path()).chain([path.into()]));
    files.retain(|it| it.is_file());
    let mut hasher = blake3::Hasher::new();
    for file in &files {
        hasher.update(&fs::read(file).ok()?);
    }
    (!files.is_empty()).then(|| format!("{words} {}", hasher.finalize()))
}

pub(super) fn is_untold(folder: &Path) -> bool {
    folder.join(UNTOLD).exists()
}

pub(super) fn note_told(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(UNTOLD)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

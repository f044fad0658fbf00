//! What a `fleet` command notes in its epoch's folder, so that a repeat finishes it and does no more.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};
use quiet_mesh_private::create_private_file;
use serde::{Deserialize, Serialize};

const REQUEST: &str = "request.json";

/// Present until the command has ended well.
const UNTOLD: &str = "untold";

/// Only an epoch that the command is to hand over has one.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Request {
    /// Tells what was asked from any other change. An epoch that a theft makes again has none.
    pub asked: Option<String>,
    /// The crew's steps.
    pub crew: Vec<String>,
}

impl Request {
    pub fn of(folder: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(folder.join(REQUEST)).ok()?).ok()
    }

    pub fn write_to(&self, folder: &Path) -> Result<()> {
        let write =
            |name, content: &[u8]| create_private_file(&folder.join(name), content).map(drop);
        write(REQUEST, &serde_json::to_vec(self)?)
            .and_then(|()| (self.asked.iter()).try_for_each(|_| write(UNTOLD, &[])))
            .with_context(|| format!("cannot write to {}", folder.display()))
    }
}

/// Names a change by its `words` and the content of its `file`. A pipe can be read only once, and has no name.
pub(super) fn with_file(words: &str, file: &Path) -> Option<String> {
    let content = file.is_file().then(|| fs::read(file))?.ok()?;
    Some(format!("{words} {}", blake3::hash(&content)))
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

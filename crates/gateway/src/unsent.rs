//! Proof that a queued input has never been sent.
//!
//! The store cannot give that, since it may be a backup. So each such input has an empty file in the
//! machine's memory, which no backup holds and no image of a disk brings back. Any gateway removes that
//! mark before it sends the input. A mark that is missing only leaves the input in doubt.
//!
//! The station's answer waits there too until the store has it, so a death loses one receipt at most.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_client::StationId;
use quiet_mesh_private::{create_folder_in_memory, create_private};
use serde_json::json;

use crate::request::Request;

pub(crate) struct Marks {
    /// None if it cannot be made, or is another user's.
    folder: Option<PathBuf>,
}

/// A fleet, and a station of it.
pub(crate) type Rover = (String, StationId);

impl Marks {
    pub fn open(memory: &Path) -> Self {
        let folder = create_folder_in_memory(memory).ok();
        Marks { folder }
    }

    /// Gateways that give the same name remove each other's marks.
    pub fn name(&self) -> Option<String> {
        let folder = self.folder.as_ref()?.metadata().ok()?;
        let boot = procfs::sys::kernel::random::boot_id().ok()?;
        Some(hash(json!([boot, folder.dev(), folder.ino()])))
    }

    fn path(&self, rover: &Rover, input: &Request) -> Option<PathBuf> {
        let name = hash(json!([rover, input.kind, input.key]));
        Some(self.folder.as_ref()?.join(name))
    }

    pub fn add(&self, rover: &Rover, input: &Request) {
        drop(self.path(rover, input).map(|it| create_private(&it)));
    }

    fn answer_path(&self, rover: &Rover, input: &Request) -> Option<PathBuf> {
        Some(self.path(rover, input)?.with_extension("sent"))
    }

    /// Keeps an input as it stands after its sending.
    pub fn keep_answer(&self, rover: &Rover, input: &Request) {
        if let Some(Ok(mut file)) = self.answer_path(rover, input).map(|it| create_private(&it)) {
            drop(file.write_all(json!(input).to_string().as_bytes()));
        }
    }

    /// That later state of a saved input.
    pub fn answered(&self, rover: &Rover, input: &Request) -> Option<Request> {
        let text = fs::read(self.answer_path(rover, input)?).ok()?;
        let later: Request = serde_json::from_slice(&text).ok()?;
        (input.is_unsent() && (later.place, &later.body) == (input.place, &input.body))
            .then_some(later)
    }

    pub fn forget_answer(&self, rover: &Rover, input: &Request) {
        drop(self.answer_path(rover, input).map(fs::remove_file));
    }

    /// Returns whether it had one.
    pub fn remove(&self, rover: &Rover, input: &Request) -> Result<bool> {
        let Some(path) = self.path(rover, input) else {
            return Ok(false);
        };
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            removed => (removed.map(|()| true))
                .with_context(|| format!("cannot remove {}", path.display())),
        }
    }
}

fn hash(value: serde_json::Value) -> String {
    blake3::hash(value.to_string().as_bytes()).to_hex()[..32].to_owned()
}

#[test]
fn a_mark_serves_one_sending_and_a_folder_that_others_can_write_serves_none() {
    use std::os::unix::fs::PermissionsExt;

    let memory = tempfile::tempdir().unwrap();
    let input = Request::parse(crate::request::Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap();
    let [own, copy] = [(); 2].map(|()| Marks::open(memory.path()));
    let remove = |marks: &Marks, id| marks.remove(&(String::new(), id), &input).unwrap();
    own.add(&Rover::default(), &input);
    assert!(!remove(&copy, 1) && remove(&copy, 0) && !remove(&own, 0));
    own.add(&Rover::default(), &input);
    fs::set_permissions(own.folder.unwrap(), fs::Permissions::from_mode(0o777)).unwrap();
    assert!(!remove(&Marks::open(memory.path()), 0));
}

//! The `history` of every epoch that releases 0.4.0 to 0.14.0 kept in an operator's folders.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use quiet_mesh_core::Calendar;
use serde::Deserialize;
use serde_json::Value;

/// One line of it.
#[derive(Deserialize)]
pub struct PastEpoch {
    /// As that release wrote it, less its names, leaves and fence.
    pub roster: Value,
    /// When its runs were.
    pub calendar: Calendar,
    /// Where its folder was made.
    pub place: PathBuf,
}

/// Each epoch that any of these `folders` lists. A line that is torn, or is no epoch's, is left out.
pub fn past_epochs<'a>(folders: impl Iterator<Item = &'a Path>) -> Vec<PastEpoch> {
    let files = folders.flat_map(|it| ["history", "history-link"].map(|name| it.join(name)));
    let texts = Vec::from_iter(files.filter_map(|it| fs::read(it).ok()));
    // Every folder repeats every line.
    let lines = BTreeSet::from_iter(texts.iter().flat_map(|it| it.split(|&byte| byte == b'\n')));
    Vec::from_iter((lines.into_iter()).filter_map(|it| serde_json::from_slice(it).ok()))
}

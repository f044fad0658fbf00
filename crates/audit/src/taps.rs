//! Features from the taps that `cluster`, `simulate` or a channel wrote.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::Slot;
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;
use serde::Deserialize;

use crate::progress::Progress;
use crate::recording::{Heard, Recorder, layout};
use crate::store::Store;

#[derive(Deserialize)]
struct Line<'a> {
    slot: Slot,
    post: u32,
    len: usize,
    frame: &'a str,
}

/// Adds the taps in `folders` to the store, as mesh `letter`'s, and returns all that it then has.
pub fn gather(
    store: &Store,
    letter: char,
    scenario: &Scenario,
    folders: &[PathBuf],
) -> Result<Vec<Heard>> {
    let mesh = format!("{:?} {scenario:?}", layout(scenario));
    let key = format!("taps-{letter}-{:.16}", blake3::hash(mesh.as_bytes()));
    let files: Vec<Vec<PathBuf>> = folders
        .iter()
        .map(|dir| files(dir))
        .collect::<Result<_>>()?;
    let progress = Progress::new(files.iter().map(Vec::len).sum());
    files.par_iter().try_for_each(|files| {
        let runs = files.par_iter().map(|path| {
            progress.advance();
            read(path, scenario).with_context(|| path.display().to_string())
        });
        let mut runs: Vec<Heard> = runs.collect::<Result<_>>()?;
        runs[1..]
            .iter_mut()
            .for_each(|run| run.glimpse = Vec::new());
        let mut seen = HashSet::new();
        if let Some(index) = runs
            .iter()
            .position(|run| !run.is_silent() && !seen.insert(&run.row))
        {
            bail!(
                "{} repeats an earlier run: a file was copied, or a key used twice",
                files[index].display()
            );
        }
        store.add(&key, &runs)
    })?;
    // A folder that has grown since it was last added would otherwise count its old runs twice.
    let (mut runs, mut seen) = (store.added(&key)?, HashSet::new());
    runs.retain(|run| run.is_silent() || seen.insert(run.row.clone()));
    Ok(runs)
}

/// The CSV taps of an output folder, or of its `tap` folder, in order of run.
fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let inner = folder.join("tap");
    let folder = if inner.is_dir() { &inner } else { folder };
    let mut files: Vec<(u64, PathBuf)> = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| folder.display().to_string())? {
        let entry = entry?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| {
            name.strip_prefix("run-")?
                .strip_suffix(".csv")?
                .parse()
                .ok()
        });
        files.extend(number.map(|number| (number, entry.path())));
    }
    ensure!(
        !files.is_empty(),
        "{} holds no run-R.csv; record with --tap csv",
        folder.display()
    );
    files.sort();
    Ok(files.into_iter().map(|(_, path)| path).collect())
}

fn read(path: &Path, scenario: &Scenario) -> Result<Heard> {
    let layout = layout(scenario);
    let mut recorder = Recorder::new(scenario);
    let mut reader = csv::Reader::from_path(path)?;
    let (header, mut record) = (reader.headers()?.clone(), csv::StringRecord::new());
    let (mut latest, mut heard_in) = (0, vec![None; layout.posts]);
    while reader.read_record(&mut record)? {
        let Line {
            slot,
            post: id,
            len,
            frame,
        } = record.deserialize(Some(&header))?;
        let line = record.position().map_or(0, csv::Position::line);
        let deadline = layout.timing.slots_per_run;
        ensure!(
            slot < deadline,
            "line {line}: slot {slot} is past this class's {deadline} slots"
        );
        ensure!(slot >= latest, "line {line}: slots must not go back");
        let post = (scenario.posts.iter().position(|post| post.id == id))
            .with_context(|| format!("line {line}: the scenario has no post {id}"))?;
        ensure!(
            heard_in[post].replace(slot) != Some(slot),
            "line {line}: post {id} hears two frames in one slot"
        );
        ensure!(
            len <= u16::MAX.into(),
            "line {line}: no frame has {len} bytes"
        );
        latest = slot;
        let frame = const_hex::decode(frame).with_context(|| format!("line {line}: frame"))?;
        recorder.hear(slot, post, len, &frame);
    }
    Ok(recorder.finish(None))
}

/// Whether two meshes were given the same run, which only a shared seed or a slip can cause.
pub fn share_a_run(a: &[Heard], b: &[Heard]) -> bool {
    let rows: HashSet<_> = a.iter().map(|run| &run.row).collect();
    b.iter()
        .any(|run| !run.is_silent() && rows.contains(&run.row))
}

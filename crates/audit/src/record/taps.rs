//! Runs from taps: the simulator's as it plays, or the files that `cluster` or `simulate` wrote.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Run, Slot, Timing};
use quiet_mesh_scenario::Post;
use rayon::prelude::*;
use serde::Deserialize;

use super::failures;
use crate::features::details::Details;
use crate::features::{Counts, Failure, Groups, Heard, PARTS, Slots};
use crate::world::Subject;

/// Makes a [`Heard`] of a tap, frame by frame.
pub(super) struct TapReader<'a> {
    groups: &'a Groups,
    slots_per_run: Slot,
    /// On cells, what each slot counts as. A run with none is cut in quarters.
    marks: Option<Vec<Slots>>,
    counts: Counts,
    details: Details,
    hasher: RandomState,
    /// The latest slot, the posts that heard a frame in it, and each post's last frame.
    slot: Slot,
    hearing: Vec<usize>,
    heard: Vec<Slots>,
    last_frames: Vec<Option<(Slot, u64)>>,
}

impl<'a> TapReader<'a> {
    pub fn new(groups: &'a Groups, subject: &Subject) -> Self {
        let timing = Timing::of(&subject.scenario.class);
        TapReader {
            marks: subject.fenced.as_ref().map(|it| it.0.marks()),
            groups,
            slots_per_run: timing.slots_per_run,
            counts: Counts::new(groups),
            details: Details::new(timing, groups.posts()),
            hasher: RandomState::new(),
            slot: 0,
            hearing: Vec::new(),
            heard: vec![Slots::NONE; groups.posts()],
            last_frames: vec![None; groups.posts()],
        }
    }

    /// As [`Details::hear`].
    pub fn hear(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        if slot != self.slot {
            self.close_slot();
        }
        self.slot = slot;
        self.hearing.push(post);
        if let Some(marks) = &self.marks {
            self.heard[post] = marks[slot as usize];
        } else {
            self.heard[post].0[(slot * PARTS as Slot / self.slots_per_run) as usize] = 1;
        }
        self.last_frames[post] = Some((slot, self.hasher.hash_one(frame)));
        self.details.hear(slot, post, len, frame);
    }

    pub fn finish(mut self, failures: Vec<Failure>) -> Heard {
        self.close_slot();
        Heard {
            counts: self.counts,
            details: self.details.finish(),
            failures,
            is_bared: None,
        }
    }

    /// The same for a line of a file, which may be wrong.
    fn hear_line(&mut self, line: Line, posts: &[Post]) -> Result<()> {
        let (Line { slot, len, .. }, id, end) = (line, line.post, self.slots_per_run);
        ensure!(slot < end, "slot {slot} is past this class's {end} slots");
        ensure!(slot >= self.slot, "slots must not go back");
        let post = posts.iter().position(|post| post.id == id);
        let post = post.with_context(|| format!("the scenario has no post {id}"))?;
        let is_first = self.last_frames[post].is_none_or(|it| it.0 < slot);
        ensure!(is_first, "post {id} hears two frames in one slot");
        ensure!(len <= u16::MAX.into(), "no frame has {len} bytes");
        let frame = const_hex::decode(line.frame).context("frame")?;
        if let Some(&before) = self.hearing.last().filter(|_| slot == self.slot) {
            self.details.count_order([before, post]);
        }
        self.hear(slot, post, len, &frame);
        Ok(())
    }

    fn close_slot(&mut self) {
        let (groups, hearing) = (self.groups, &mut self.hearing);
        hearing.sort_by_key(|&post| groups.component[post]);
        let same = |a: usize, b: usize| Slots::all_if(self.last_frames[a] == self.last_frames[b]);
        self.counts.add(groups, hearing, &self.heard, same);
        (hearing.drain(..)).for_each(|post| self.heard[post] = Slots::NONE);
    }
}

#[derive(Clone, Copy, Deserialize)]
struct Line<'a> {
    slot: Slot,
    post: u32,
    len: usize,
    frame: &'a str,
}

/// Every run in `folders`, each of which was recorded from the subject's scenario with `--tap csv`.
pub(crate) fn read_all(
    folders: &[PathBuf],
    subject: &Subject,
    groups: &Groups,
) -> Result<Vec<Heard>> {
    let files: Vec<Vec<_>> = folders.iter().map(|it| files(it)).collect::<Result<_>>()?;
    let read = |(run, path): (Run, PathBuf)| {
        read(&path, run, subject, groups).with_context(|| path.display().to_string())
    };
    files.concat().into_par_iter().map(read).collect()
}

/// The CSV taps of an output folder, or of its `tap` folder, in order of run.
fn files(folder: &Path) -> Result<Vec<(Run, PathBuf)>> {
    let inner = folder.join("tap");
    let folder = if inner.is_dir() { &inner } else { folder };
    let numbered = |path: PathBuf| {
        let name = path.file_name()?.to_str()?.strip_prefix("run-")?;
        Some((name.strip_suffix(".csv")?.parse().ok()?, path))
    };
    let mut files: Vec<(Run, PathBuf)> = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| folder.display().to_string())? {
        files.extend(numbered(entry?.path()));
    }
    ensure!(
        !files.is_empty(),
        "{} holds no run-R.csv; record with --tap csv",
        folder.display()
    );
    files.sort();
    Ok(files)
}

fn read(path: &Path, run: Run, subject: &Subject, groups: &Groups) -> Result<Heard> {
    let scenario = &subject.scenario;
    let mut tap = TapReader::new(groups, subject);
    let mut reader = csv::Reader::from_path(path)?;
    let (header, mut record) = (reader.headers()?.clone(), csv::StringRecord::new());
    while reader.read_record(&mut record)? {
        let line = record.position().map_or(0, csv::Position::line);
        let heard = tap.hear_line(record.deserialize(Some(&header))?, &scenario.posts);
        heard.with_context(|| format!("line {line}"))?;
    }
    let faults = Vec::from_iter(scenario.faults.iter().filter_map(|it| it.during(run)));
    let earshots = scenario.mesh().post_paths();
    Ok(tap.finish(failures(subject, run, &faults, &earshots)))
}

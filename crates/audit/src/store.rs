//! A folder of recorded features. Work found there is not done again, and folders filled on
//! several machines merge by copying their files together.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use rayon::prelude::*;

use crate::play::play;
use crate::progress::Progress;
use crate::recording::Heard;
use crate::side::Side;

/// Starts every file. The number is the format's version.
const HEADER: &[u8] = b"quiet-mesh audit features 1\n";
/// The runs in one file, unless they are added up.
const BATCH_RUNS: usize = 25;

/// One machine's part of the work, written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(
            index < count,
            "the index counts from 0, and must be below the count"
        );
        Ok(Shard { index, count })
    }
}

/// How many runs of each side are wanted, and in what form.
#[derive(Clone, Copy)]
pub enum Order {
    /// This many runs, one by one.
    Runs(usize),
    /// `count` sums, each over the features of `runs` runs.
    Sums { count: usize, runs: usize },
}

/// One file's worth of runs.
struct Batch<'a> {
    side: &'a Side,
    runs: Range<usize>,
    summed: bool,
    path: PathBuf,
}

pub struct Store {
    dir: PathBuf,
}

impl Store {
    pub fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
        Ok(Store {
            dir: dir.to_owned(),
        })
    }

    /// Plays what the store lacks of `order`, and returns each side's runs. With a shard, it plays
    /// only that part and returns nothing.
    pub fn record(
        &self,
        sides: &[&Side],
        order: Order,
        shard: Option<Shard>,
    ) -> Result<Option<Vec<Vec<Heard>>>> {
        let batches: Vec<Vec<Batch>> =
            (sides.par_iter().map(|side| self.batches(side, order))).collect::<Result<_>>()?;
        let Shard { index, count } = shard.unwrap_or(Shard { index: 0, count: 1 });
        let mut due: Vec<&Batch> = batches.iter().flatten().collect();
        due.sort_by_key(|batch| &batch.path);
        due.dedup_by_key(|batch| &batch.path);
        let due: Vec<&Batch> = (due.into_iter().skip(index).step_by(count))
            .filter(|batch| !batch.path.exists())
            .collect();
        let progress = Progress::new(due.iter().map(|batch| batch.runs.len()).sum());
        (due.par_iter().with_max_len(1))
            .try_for_each(|batch| self.write(&batch.path, &batch.play(&progress)?))?;
        if shard.is_some() {
            return Ok(None);
        }
        let load = |batches: &Vec<Batch>| read_all(batches.iter().map(|batch| &batch.path));
        batches
            .par_iter()
            .map(load)
            .collect::<Result<_>>()
            .map(Some)
    }

    /// Adds runs that were not played here to those kept under `key`.
    pub fn add(&self, key: &str, runs: &[Heard]) -> Result<()> {
        let digest = blake3::hash(&postcard::to_stdvec(runs)?);
        self.write(&self.dir.join(format!("{key}-{digest:.16}.gz")), runs)
    }

    /// Every run added under `key`.
    pub fn added(&self, key: &str) -> Result<Vec<Heard>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(key) {
                paths.push(entry.path());
            }
        }
        paths.sort();
        read_all(paths.iter())
    }

    fn batches<'a>(&self, side: &'a Side, order: Order) -> Result<Vec<Batch<'a>>> {
        // Naming the files after a replay of the first run keeps out those of a program that
        // behaved differently.
        let first = postcard::to_stdvec(&play(side, 0)?)?;
        let key = blake3::keyed_hash(&side.identity(), &first);
        let (total, step, summed) = match order {
            Order::Runs(runs) => (runs, BATCH_RUNS, false),
            Order::Sums { count, runs } => (count * runs, runs, true),
        };
        let batch = |start: usize| {
            let (end, form) = (total.min(start + step), if summed { "sum" } else { "runs" });
            Batch {
                side,
                runs: start..end,
                summed,
                path: self.dir.join(format!("{key:.16}-{form}-{start}-{end}.gz")),
            }
        };
        Ok((0..total).step_by(step).map(batch).collect())
    }

    /// A file appears whole or not at all.
    fn write(&self, path: &Path, runs: &[Heard]) -> Result<()> {
        let write = || -> Result<()> {
            let file = tempfile::NamedTempFile::new_in(&self.dir)?;
            let mut packer = GzEncoder::new(file, Compression::default());
            packer.write_all(&postcard::to_extend(runs, HEADER.to_vec())?)?;
            packer.finish()?.persist(path)?;
            Ok(())
        };
        write().with_context(|| format!("writing {}", path.display()))
    }
}

impl Batch<'_> {
    fn play(&self, progress: &Progress) -> Result<Vec<Heard>> {
        let runs = self
            .runs
            .clone()
            .into_par_iter()
            .with_max_len(1)
            .map(|index| {
                let mut heard = play(self.side, index)?;
                if index > 0 {
                    heard.glimpse = Vec::new();
                }
                progress.advance();
                Ok(heard)
            });
        let runs: Vec<Heard> = runs.collect::<Result<_>>()?;
        Ok(if self.summed {
            vec![Heard::sum(&runs)]
        } else {
            runs
        })
    }
}

fn read_all<'a>(paths: impl Iterator<Item = &'a PathBuf>) -> Result<Vec<Heard>> {
    let read = |path: &Path| -> Result<Vec<Heard>> {
        let mut bytes = Vec::new();
        GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
        let body = bytes
            .strip_prefix(HEADER)
            .context("unknown format or version")?;
        Ok(postcard::from_bytes(body)?)
    };
    let mut runs = Vec::new();
    for path in paths {
        let advice = || format!("reading {}; remove it to record it again", path.display());
        runs.extend(read(path).with_context(advice)?);
    }
    Ok(runs)
}

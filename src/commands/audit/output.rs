//! What an audit prints, and the files that it leaves in `--out`.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use comfy_table::{Table, presets};
use quiet_mesh_audit::{Explanation, Listing, Progress, Recorder};
use quiet_mesh_core::Catalog;
use quiet_mesh_private::create_private_file;
use quiet_mesh_scenario::Post;
use serde::Serialize;

use crate::commands::meter::metered;
use crate::commands::terminal::print;

const JSON: &str = "audit.json";
const PAGE: &str = "audit.html";
pub const FEATURES: &str = "features.csv";
const POSTS: &str = "posts.csv";

/// A folder that holds no report yet.
pub struct Output(PathBuf);

impl Output {
    /// Claims `dir`. Call it before the long work, so that a refusal costs nothing.
    pub fn claim(dir: &Path) -> Result<Self> {
        for path in [JSON, PAGE, FEATURES, POSTS].map(|name| dir.join(name)) {
            ensure!(
                !path.exists(),
                "{} exists; choose another --out, or remove it",
                path.display()
            );
        }
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
        Ok(Output(dir.to_owned()))
    }

    /// Saves a report and its page, and prints it as JSON or in words.
    pub fn publish(
        &self,
        report: &impl Serialize,
        words: &Explanation,
        page: &str,
        json: bool,
    ) -> Result<bool> {
        let saved = serde_json::to_string_pretty(report)?;
        self.write(JSON, |file| Ok(writeln!(file, "{saved}")?))?;
        self.write(PAGE, |file| Ok(file.write_all(page.as_bytes())?))?;
        if json {
            print(saved)?;
        } else {
            words.listings.iter().try_for_each(show)?;
            let verdict = format!("{}: {}", words.verdict, words.conclusion);
            print(textwrap::fill(&verdict, 100))?;
            (words.commands.iter()).try_for_each(|it| print(format!("    {it}")))?;
        }
        eprintln!("The full report is {}", self.0.join(PAGE).display());
        Ok(words.verdict.keeps_promise())
    }

    /// Saves posts as a scenario lists them, so that real processes can be tapped there.
    pub fn save_posts(&self, posts: &[Post]) -> Result<()> {
        self.write(POSTS, |file| {
            writeln!(file, "id,x_m,y_m")?;
            let row = |it: &Post| writeln!(file, "{},{},{}", it.id, it.place.x_m, it.place.y_m);
            Ok(posts.iter().try_for_each(row)?)
        })
    }

    /// A report shows where the rovers are, so only its owner may read it.
    pub fn write(
        &self,
        name: &str,
        fill: impl FnOnce(&mut BufWriter<File>) -> Result<()>,
    ) -> Result<()> {
        let path = self.0.join(name);
        let write = || -> Result<()> {
            let mut file = BufWriter::new(create_private_file(&path, &[])?);
            fill(&mut file)?;
            Ok(file.flush()?)
        };
        write().with_context(|| format!("writing {}", path.display()))
    }
}

/// Prints scores as JSON, or else their listing.
pub fn report(scores: &impl Serialize, listing: &Listing, json: bool) -> Result<()> {
    match json {
        true => Ok(print(serde_json::to_string_pretty(scores)?)?),
        false => show(listing),
    }
}

fn show(listing: &Listing) -> Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING);
    table.set_header(&listing.header).add_rows(&listing.rows);
    Ok(print(format!("{}\n{}\n", listing.title, table.trim_fmt()))?)
}

/// Does some work with a recorder that shows its progress.
pub fn recording<T>(catalog: &Catalog, work: impl FnOnce(Recorder) -> Result<T>) -> Result<T> {
    metered("Auditing runs", |bar| {
        let progress = &|progress| match progress {
            Progress::Planned(runs) => bar.inc_length(runs as u64),
            Progress::Played => bar.inc(1),
        };
        work(Recorder { catalog, progress })
    })
}

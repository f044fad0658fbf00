//! The commands that read a gateway's history. The gateway may be running or stopped.

mod export;
mod formats;
mod reports;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use quiet_mesh_client::Timestamp;
use quiet_mesh_gateway::console::{Console, lines};
use quiet_mesh_gateway::history::{History, Merged};
use quiet_mesh_station::Folder;

use crate::commands::terminal::{counted, print, quoted};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show base camp's console: who is missing, the totals, and the relays to visit
    Rovers(Rovers),
    /// Export base camp's history of tallies, reports and records, by rover, day or season, as CSV, GeoJSON or GPX
    Export(export::Export),
    /// Add base camp's history to a backup. Nothing that the backup has is lost
    Backup(Copy),
    /// Add a backup to base camp's history. Nothing that the history has is lost
    Restore(Copy),
}

#[derive(Debug, clap::Args)]
pub struct Rovers {
    /// The folder of the gateway's rover, its --state, or a backup
    folder: PathBuf,
    /// List every rover, and not only the missing
    #[arg(long)]
    all: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, clap::Args)]
pub struct Copy {
    /// The folder of the gateway's rover, or its --state
    folder: PathBuf,
    /// The backup
    file: PathBuf,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Rovers(Rovers { folder, all, json }) => {
                let now = Timestamp::now();
                let console = Console::saved(&History::locate(&folder), now)?;
                Ok(print(match json {
                    true => serde_json::to_string(&console)?,
                    false => lines(&console, all, quoted, now)?,
                })?)
            }
            Command::Export(command) => command.run(),
            Command::Backup(Copy { folder, file }) => {
                // If it were made, a drive that is not plugged in would leave the backup on this disk.
                let parent = std::path::absolute(&file)?.with_file_name("");
                ensure!(parent.is_dir(), "{} is no folder", parent.display());
                ensure!(
                    !file.is_dir(),
                    "{} is a folder: name a file in it, such as {}",
                    file.display(),
                    file.join("camp.sqlite").display()
                );
                let volatile =
                    Folder::new(&folder).volatile_medium_of(&std::path::absolute(&file)?);
                let history = History::open(&History::locate(&folder))?;
                tell(&file, history.back_up_on(&file, volatile.as_deref())?)
            }
            Command::Restore(Copy { folder, file }) => {
                ensure!(folder.is_dir(), "{} is no folder", folder.display());
                ensure!(file.is_file(), "there is no backup at {}", file.display());
                let history = History::locate(&folder);
                tell(&history, History::open(&file)?.restore(&history, &folder)?)
            }
        }
    }
}

fn tell(written: &Path, merged: Merged) -> Result<()> {
    let runs = counted(merged.runs, "run");
    print(format_args!("{} has {runs}", written.display()))?;
    merged.caveat.inspect(|it| eprintln!("warning: {it}"));
    match merged.damage {
        Some(damage) => bail!(
            "{damage}. All else was taken. After a `restore`, rovers send such records again if they still keep them"
        ),
        None => Ok(()),
    }
}

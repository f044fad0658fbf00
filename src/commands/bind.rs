//! The command that moves a station to another machine.

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_core::Catalog;
use quiet_mesh_station::{Arrival, Folder, bind_to_this_machine};

use super::terminal::print;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "First stop the station wherever else it may run, and erase its folder there. If that \
                  machine is out of reach, use `fleet replace`, which shuts it out.\n\n\
                  With neither option it asks. If nobody answers, the folder is trusted no more than a backup."
)]
pub struct Bind {
    /// The station's folder
    folder: PathBuf,
    /// The station has not run since this folder was copied, or its card taken out. It votes at once. If that is
    /// wrong, committed runs can be undone
    #[arg(long, conflicts_with = "restored")]
    moved: bool,
    /// This folder is from a backup, and the station may have run since. It votes once it has caught up
    #[arg(long)]
    restored: bool,
}

impl Bind {
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        let given =
            (self.moved.then_some(Arrival::Moved)).or(self.restored.then_some(Arrival::Restored));
        let has_mark = bind_to_this_machine(&Folder::new(&self.folder), catalog, given, ask)?;
        let vote = match (has_mark, given) {
            (true, _) => "It keeps its vote",
            (false, Some(_)) => "It counts toward no quorum until it has caught up",
            (false, None) => {
                "It counts toward no quorum until it has caught up. If it is no backup, and the station has not \
                 run since it was copied, say so with --moved"
            }
        };
        print(format!(
            "{} is now bound to this machine. Start it before the next boot, and never on an earlier machine.\n{vote}",
            self.folder.display()
        ))?;
        Ok(ExitCode::SUCCESS)
    }
}

fn ask() -> Result<Option<Arrival>> {
    let mut answer = String::new();
    if stdin().is_terminal() {
        eprint!(
            "Was this folder moved since the station last ran, or restored from a backup? [moved/restored] "
        );
        stdin().read_line(&mut answer)?;
    }
    Ok(match answer.trim() {
        "moved" => Some(Arrival::Moved),
        "restored" => Some(Arrival::Restored),
        _ => None,
    })
}

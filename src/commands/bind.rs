//! The command that moves a station to another machine.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_station::{Folder, bind_to_this_machine};

use super::terminal::print;

#[derive(Debug, clap::Args)]
#[command(
    after_help = "First stop the station wherever else it may run, and erase its folder there. If that \
                  machine is out of reach, use `fleet replace`, which shuts it out."
)]
pub struct Bind {
    /// The station's folder
    folder: PathBuf,
}

impl Bind {
    pub fn run(self) -> Result<ExitCode> {
        let has_moved = bind_to_this_machine(&Folder::new(&self.folder))?;
        let folder = self.folder.display();
        print(match has_moved {
            true => format!(
                "{folder} is now bound to this machine. Never start it on the earlier one again"
            ),
            false => format!("{folder} is bound to this machine"),
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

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
        bind_to_this_machine(&Folder::new(&self.folder))?;
        print(format!(
            "{} is now bound to this machine. Start it before the next boot, and never on an earlier machine",
            self.folder.display()
        ))?;
        Ok(ExitCode::SUCCESS)
    }
}

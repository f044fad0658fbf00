//! `check`.

mod functions;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use quiet_mesh_check::{MIN_PROGRESS, Verdict, read_folder};
use quiet_mesh_core::Catalog;

use self::functions::CatalogFunctions;
use crate::commands::meter::metered;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Check a recorded history against promises 1 to 3; exit 1 on a breach
    Check {
        /// A folder that `cluster` or `simulate` wrote
        dir: PathBuf,
        /// The share of sound stations that must commit and be members; 0 checks safety alone
        #[arg(long, value_name = "PERCENT", default_value_t = MIN_PROGRESS, value_parser = percent)]
        min_progress: f64,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
}

fn percent(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok();
    let number = number.filter(|number| (0.0..=100.0).contains(number));
    number.ok_or("must be a number from 0 to 100")
}

impl Command {
    pub fn run(self, catalog: &Catalog) -> anyhow::Result<ExitCode> {
        let Command::Check {
            dir,
            min_progress,
            json,
        } = self;
        let report = metered("Checking", |_| {
            anyhow::Ok(read_folder(&dir)?.finish(Some(&CatalogFunctions(catalog)), min_progress))
        })?;
        let text = match json {
            true => serde_json::to_string_pretty(&report)?,
            false => report.to_string(),
        };
        writeln!(std::io::stdout(), "{text}")?;
        Ok(ExitCode::from(u8::from(report.verdict == Verdict::Broken)))
    }
}

//! `fleet`: one command for each change of a fleet that is in the field.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::ground::NewGround;

const VIA_A_THEFT: &str = "The folder of any running station that takes part in runs. With --no-wait and none, the theft is only signed, to be carried to one";

#[derive(Debug, clap::Subcommand, Serialize, Deserialize)]
#[command(after_help = "An ID is an id or a name. If it could be either, write id:3 or name:3.")]
pub enum Change {
    /// Show the epoch in force, any change that is under way, and who is missing
    Status {
        #[command(flatten)]
        fleet: Target,
    },
    /// Add rovers
    Add {
        #[command(flatten)]
        fleet: Target,
        /// The new rovers' positions and any names, as CSV, GeoJSON or GPX
        positions: PathBuf,
    },
    /// Give a station's id, and its tally or place, to new hardware, and shut the old out
    Replace {
        #[command(flatten)]
        fleet: Target,
        /// An id or a name
        id: String,
    },
    /// Shut a station's hardware out, and wait until that is in force. A rover retires, and a relay's place waits for new hardware
    #[command(mut_arg("via", |it| it.required(false).required_unless_present("no_wait").help(VIA_A_THEFT)))]
    Stolen {
        #[command(flatten)]
        fleet: Target,
        /// An id or a name
        id: String,
        /// The epoch that made the stolen hardware's folder [default: the id's latest, unless that is a theft's spare]
        #[arg(long, value_name = "EPOCH")]
        joined: Option<u32>,
        /// Return once the theft is handed over, and before it is in force
        #[arg(long, conflicts_with = "wait")]
        no_wait: bool,
        /// With no --via: the epoch in force, as a station's status shows it [default: the last in FLEET]
        #[arg(long, value_name = "EPOCH", conflicts_with = "via")]
        after: Option<u32>,
    },
    /// Take stations out of service. A rover's tally stays in the season's sum, and a relay leaves the fence
    Retire {
        #[command(flatten)]
        fleet: Target,
        /// Ids or names
        #[arg(required = true, value_name = "ID", value_delimiter = ',')]
        ids: Vec<String>,
    },
    /// Give a station another name
    Rename {
        #[command(flatten)]
        fleet: Target,
        /// An id or a name
        id: String,
        /// The new name
        name: String,
    },
    /// Give the vote to the relays that are left, once most are destroyed. It can undo runs, so try --dry-run first
    Force {
        #[command(flatten)]
        fleet: Target,
    },
    /// Close the season and begin the next. Tallies and state start again, and the old results stay
    Season {
        #[command(flatten)]
        fleet: Target,
    },
    /// Choose which fixed stations vote. The choice is public, so it must not follow the rovers
    Voters {
        #[command(flatten)]
        fleet: Target,
        /// Ids or names
        #[arg(
            required_unless_present = "all",
            value_name = "ID",
            value_delimiter = ','
        )]
        ids: Vec<String>,
        /// Give every fixed station the vote, as at first
        #[arg(long, conflicts_with = "ids")]
        all: bool,
    },
    /// Change the ground, and extend the fence over it
    Move {
        #[command(flatten)]
        fleet: Target,
        #[command(flatten)]
        to: NewGround,
    },
    /// Make the fleet what a scenario says: its rows, algorithms, fence, radio and rest
    Apply {
        #[command(flatten)]
        fleet: Target,
        /// A scenario's folder, with every row that the fleet has
        #[arg(value_name = "SCENARIO")]
        new: PathBuf,
        /// Take a fleet that loses its fence, or gets one that cannot hide
        #[arg(long)]
        unfenced: bool,
        /// Let a fleet with no fence change to a schedule that can hide it less well
        #[arg(long)]
        change_schedule: bool,
    },
}

#[derive(Debug, clap::Args, Serialize, Deserialize)]
pub struct Target {
    /// The folder that `provision` wrote, or any copy since the last epoch by hand. Each change adds an epoch-N to it
    pub fleet: PathBuf,
    /// The folder of any running station that takes part in runs
    #[arg(long, value_name = "FOLDER", required = true)]
    pub via: Option<PathBuf>,
    /// The fleet's present scenario, if FLEET lacks it
    #[arg(long, value_name = "DIR")]
    pub scenario: Option<PathBuf>,
    /// Return only once a run has committed with the change
    #[arg(long)]
    pub wait: bool,
    /// Say what would change, and change nothing
    #[arg(long, conflicts_with = "wait")]
    pub dry_run: bool,
    /// Let runs overlap the last epoch's if they must. A station that misses this one then exposes cells
    #[arg(long)]
    pub share_air: bool,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Target {
    pub(super) fn via(&self) -> &Path {
        (self.via.as_deref()).expect("only a theft that is signed apart has none")
    }
}

impl Change {
    pub(super) fn target(&self) -> &Target {
        let (Change::Status { fleet }
        | Change::Add { fleet, .. }
        | Change::Replace { fleet, .. }
        | Change::Stolen { fleet, .. }
        | Change::Retire { fleet, .. }
        | Change::Rename { fleet, .. }
        | Change::Force { fleet }
        | Change::Season { fleet }
        | Change::Voters { fleet, .. }
        | Change::Move { fleet, .. }
        | Change::Apply { fleet, .. }) = self;
        fleet
    }

    pub(super) fn target_mut(&mut self) -> &mut Target {
        let (Change::Status { fleet }
        | Change::Add { fleet, .. }
        | Change::Replace { fleet, .. }
        | Change::Stolen { fleet, .. }
        | Change::Retire { fleet, .. }
        | Change::Rename { fleet, .. }
        | Change::Force { fleet }
        | Change::Season { fleet }
        | Change::Voters { fleet, .. }
        | Change::Move { fleet, .. }
        | Change::Apply { fleet, .. }) = self;
        fleet
    }
}

//! `quiet-mesh steer`.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use quiet_mesh_core::{Place, Run, Slot, StationId, Time};
use quiet_mesh_radio::control::{ChannelStatus, Control};

use crate::commands::terminal::print;

/// How many station ids a line of the status names.
const NAMED: usize = 20;

/// The options of `quiet-mesh steer`.
#[derive(Debug, clap::Args)]
pub struct Steer {
    /// The channel's folder.
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Show the clock, the stations, the refusals and the counts.
    Status {
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Let the clock go on to a run's deadline, and hold it there. Without a run, hold it now.
    Hold {
        /// The run.
        run: Option<Run>,
        /// Hold at the first block from this slot on, and not at the deadline.
        #[arg(long, requires = "run")]
        slot: Option<Slot>,
        /// Return only when the clock stands there.
        #[arg(long)]
        wait: bool,
    },
    /// Let the clock go on.
    Release,
    /// Cut these stations off from the rest, in place of any earlier cut.
    Cut {
        /// The stations' ids.
        #[arg(required = true)]
        stations: Vec<StationId>,
    },
    /// End every cut.
    Heal,
    /// Move a station.
    #[command(allow_negative_numbers = true)]
    Move {
        /// The station's id.
        station: StationId,
        /// Metres east.
        x_m: f64,
        /// Metres north.
        y_m: f64,
    },
    /// End the channel process.
    Stop,
}

impl Steer {
    pub(super) fn run(self) -> Result<()> {
        let mut control = Control::connect(&self.dir, Duration::ZERO)?;
        match self.action {
            Action::Status { json: true } => print(serde_json::to_string(&control.status()?)?)?,
            Action::Status { json: false } => show(&control.status()?)?,
            Action::Hold { run, slot, wait } => {
                let slot = slot.unwrap_or(Slot::MAX);
                let time = run.map_or(Time::BeforeFirstRun, |run| Time::At { run, slot });
                control.hold_at(time)?;
                if wait {
                    control.wait_until(time, Duration::MAX)?;
                }
            }
            Action::Release => control.release()?,
            Action::Cut { stations } => control.set_cuts(&[stations])?,
            Action::Heal => control.set_cuts(&[])?,
            Action::Move { station, x_m, y_m } => {
                anyhow::ensure!((x_m + y_m).is_finite(), "a position must be finite");
                control.move_stations(&[(station, Place { x_m, y_m })])?;
            }
            Action::Stop => control.stop()?,
        }
        Ok(())
    }
}

fn show(status: &ChannelStatus) -> io::Result<()> {
    let time = match (status.time, &status.timing) {
        (Time::BeforeFirstRun, _) => "before the first run".into(),
        (Time::At { run, slot }, Some(timing)) if slot == timing.slots_per_run => {
            format!("after run {run}")
        }
        (Time::At { run, slot }, _) => format!("run {run}, slot {slot}"),
    };
    let (held, counts) = (if status.held { ", held" } else { "" }, &status.counts);
    print(format_args!("clock         {time}{held}"))?;
    print(format_args!("tcp           {}", status.tcp))?;
    print(format_args!("attached      {}", status.attached))?;
    print(format_args!("absent        {}", list(&status.absent)))?;
    print(format_args!("unresponsive  {}", list(&status.unresponsive)))?;
    print(format_args!(
        "frames        {} heard, {} late, {} of those lost, {} from stations that were gone",
        counts.frames, counts.late_frames, counts.lost_frames, counts.orphaned_frames
    ))?;
    if !status.absent_shards.is_empty() {
        print(format_args!("lost shards   {:?}", status.absent_shards))?;
    }
    print(format_args!("missed plans  {}", counts.missed_plans))?;
    for refusal in &status.refusals {
        let who = (refusal.station).map_or("a connection".into(), |id| format!("station {id}"));
        let (times, reason) = (refusal.times, &refusal.reason);
        print(format_args!("refused       {who} ({times}x): {reason}"))?;
    }
    Ok(())
}

fn list(ids: &[StationId]) -> String {
    let named: Vec<String> = ids.iter().take(NAMED).map(u16::to_string).collect();
    match ids.len() {
        0 => "none".into(),
        1..=NAMED => named.join(" "),
        count => format!("{} and {} more", named.join(" "), count - NAMED),
    }
}

//! The channel process, and what it must be told again after a restart.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, anyhow, bail};
use quiet_mesh_core::{FleetUse, Place, StationId};
use quiet_mesh_radio::control::{Control, ControlError, Counts};
use quiet_mesh_sim::air::TapOptions;
use serde_json::{Value, json};

use super::child::{Child, wait_for};
use super::program::Program;
use super::{PATIENCE, TICK};
use crate::layout::{CHANNEL, LOGS, TAP};
use crate::settings::ClusterSettings;
use quiet_mesh_sim::player::ProcessUsage;

pub(super) struct Air {
    launch: Launch,
    child: Child,
    control: Control,
    cuts: Vec<Vec<StationId>>,
    places: BTreeMap<StationId, Place>,
    /// What the processes before this one counted and cost.
    earlier: Vec<(Counts, ProcessUsage)>,
}

struct Launch {
    program: Program,
    arguments: Vec<OsString>,
    out: PathBuf,
}

impl Launch {
    fn start(&self) -> Result<(Child, Control)> {
        let log = self.out.join(LOGS).join("channel.log");
        let mut child = (self.program)
            .start(|| Child::spawn(self.program.command().args(&self.arguments), log))?;
        let started = Instant::now();
        loop {
            match (
                Control::connect(&self.out.join(CHANNEL), TICK),
                child.exit(),
            ) {
                (Ok(control), _) => return Ok((child, control)),
                (_, Some(exit)) => bail!("the channel {}", exit.how),
                (Err(error), None) if started.elapsed() > PATIENCE => return Err(error.into()),
                _ => {}
            }
        }
    }
}

impl Air {
    pub fn start(
        program: &Program,
        scenario: &Path,
        out: &Path,
        settings: &ClusterSettings,
        tap: TapOptions,
        loss_key: [u8; 32],
    ) -> Result<Self> {
        let option =
            |name: &str, value: OsString| OsString::from_iter([format!("--{name}=").into(), value]);
        let mut arguments = vec![
            "channel".into(),
            "--hold".into(),
            option("dir", out.join(CHANNEL).into()),
            option("clock", name(&settings.clock)),
            option("loss-key", const_hex::encode(loss_key).into()),
            option("tap", name(&tap.tap)),
            option("tap-dir", out.join(TAP).into()),
        ];
        arguments.extend(
            tap.snaplen
                .map(|it| option("snaplen", it.to_string().into())),
        );
        arguments.extend((settings.late_frames).map(|it| option("late-frames", name(&it))));
        arguments.extend(["--".into(), scenario.into()]);
        let launch = Launch {
            program: program.clone(),
            arguments,
            out: out.to_owned(),
        };
        let (child, control) = launch.start()?;
        Ok(Air {
            launch,
            child,
            control,
            cuts: Vec::new(),
            places: BTreeMap::new(),
            earlier: Vec::new(),
        })
    }

    /// Makes a request. If the channel has died, the error says how.
    pub fn ask<T>(
        &mut self,
        request: impl FnOnce(&mut Control) -> Result<T, ControlError>,
    ) -> Result<T> {
        request(&mut self.control).map_err(|error| {
            // A process closes its sockets before it can be seen to have ended.
            wait_for(|| self.child.has_ended());
            match self.child.exit() {
                Some(exit) => anyhow!("the channel {}", exit.how),
                None => error.into(),
            }
        })
    }

    pub fn set_cuts(&mut self, cuts: &[Vec<StationId>]) -> Result<()> {
        self.cuts = cuts.to_vec();
        self.ask(|control| control.set_cuts(cuts))
    }

    pub fn move_stations(&mut self, moves: &[(StationId, Place)]) -> Result<()> {
        self.places.extend(moves.iter().copied());
        self.ask(|control| control.move_stations(moves))
    }

    /// The new process stands at the point that the old one last saved.
    pub fn kill_and_restart(&mut self) -> Result<()> {
        let counts = self.ask(Control::status)?.counts;
        self.earlier.push((counts, self.child.usage()));
        self.child.signal(rustix::process::Signal::KILL)?;
        wait_for(|| self.child.has_ended());
        (self.child, self.control) = self.launch.start()?;
        self.set_cuts(&self.cuts.clone())?;
        self.move_stations(&Vec::from_iter(self.places.clone()))
    }

    pub fn usage(&self) -> ProcessUsage {
        let earlier = self.earlier.iter().map(|&(_, usage)| usage);
        earlier.fold(self.child.usage(), ProcessUsage::and)
    }

    /// Ends the process. Returns what every process that played the air has counted.
    pub fn stop(&mut self) -> Result<(FleetUse, Value)> {
        let mut all = Vec::from_iter(self.earlier.iter().map(|&(counts, _)| counts));
        all.push(self.ask(Control::status)?.counts);
        self.ask(Control::stop)?;
        wait_for(|| self.child.has_ended());
        let mut radios = FleetUse::default();
        for counts in &all {
            radios.rovers += counts.radios.rovers;
            radios.relays += counts.radios.relays;
        }
        let sum = |count: fn(&Counts) -> u64| all.iter().map(count).sum::<u64>();
        let figures = json!({
            "restarts": self.earlier.len(),
            "frames": sum(|it| it.frames),
            "late_frames": sum(|it| it.late_frames),
            "lost_frames": sum(|it| it.lost_frames),
            "delayed_frames": sum(|it| it.delayed_frames),
            "orphaned_frames": sum(|it| it.orphaned_frames),
            "missed_plans": sum(|it| it.missed_plans),
            "clock_slips": sum(|it| it.clock_slips),
            "slowest_frame_us": all.iter().map(|it| it.slowest_frame_us).max(),
        });
        Ok((radios, figures))
    }
}

fn name(value: &impl serde::Serialize) -> OsString {
    json!(value).as_str().expect("it is a plain enum").into()
}

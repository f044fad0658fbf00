//! Launches a cluster, and plays a scenario on it.

use std::path::Path;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_sim::air::TapOptions;

use crate::fault_socket::FaultSocket;
use crate::layout::FLEET;
use crate::live::LivePage;
use crate::processes::{Load, Processes};
use crate::settings::ClusterSettings;
use quiet_mesh_sim::player::{Chaos, Experiment, History, Observer, PlayReport, Player, Resources};

/// Those that a station keeps. One that gets no thread for its algorithm does without.
const VIRTUAL_THREADS: u64 = 2;
const REAL_THREADS: u64 = 6;

const INSTEAD: &str =
    "play it with `simulate`, or share its stations among machines with `channel --shards`";

impl ClusterSettings {
    /// Refuses what cannot be played, before anything is written.
    pub fn check(&self, experiment: &Experiment) -> Result<()> {
        ensure!(
            self.pace.is_none() || self.clock == Clock::Virtual,
            "--pace is for the virtual clock: the real one has the radio's"
        );
        self.load.map(|_| Load::field(experiment)).transpose()?;
        let threads = match self.clock {
            Clock::Virtual => VIRTUAL_THREADS,
            Clock::Real => REAL_THREADS,
        };
        Resources::for_processes(experiment.setup.fleet.class(), threads).ensure_here(INSTEAD)?;
        crate::channel::raise_descriptor_limit(experiment.timing().stations)
    }

    /// Plays `experiment`, which is saved in `scenario`, and leaves nothing running.
    pub fn play(
        &self,
        experiment: &Experiment,
        scenario: &Path,
        out: &Path,
        tap: TapOptions,
        observer: &dyn Observer,
        stop: &AtomicBool,
    ) -> Result<PlayReport> {
        let mut page = self.live.map(LivePage::bind).transpose()?;
        let history = History::create(out)?;
        let stations = experiment.timing().stations;
        observer.note(&format!(
            "starting a channel and {stations} station processes"
        ));
        let mut backend = Processes::start(experiment, scenario, out, tap, self, stop)?;
        let requests = FaultSocket::open(out)?;
        observer.note(&format!(
            "the stations are up, in {}",
            out.join(FLEET).join("station-ID").display()
        ));
        if let Some(rate) = self.load {
            backend.add_load(Load::start(experiment, out, rate, history.clone())?);
        }
        let mut player = Player::new(experiment, &mut backend, history, observer);
        let share = self.chaos.unwrap_or(0.0);
        player.chaos = Some(Chaos::new(share, self.kill_channel, experiment.setup.seed));
        player.requests = Some(Box::new(requests));
        if let Some(page) = &mut page {
            page.serve(experiment, out, player.board.clone());
            observer.live_page(&page.url())?;
        }
        player.play(stop)
    }
}

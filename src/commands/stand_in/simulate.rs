//! `quiet-mesh simulate`.

use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use quiet_mesh_core::Catalog;

use super::console::Console;
use super::options::PlayOptions;
use super::out;
use quiet_mesh_sim::player::{History, Player, Simulated};
use quiet_mesh_testbed::layout::TAP;

pub(super) fn simulate(options: &PlayOptions, catalog: &Catalog, stop: &AtomicBool) -> Result<()> {
    let experiment = options.open(catalog)?;
    out::claim(&options.out, &[])?;
    let console = Console::introduce(&experiment, options.json)?;
    let history = History::create(&options.out)?;
    let mut no_probe = ();
    let mut backend = Simulated::new(
        &experiment,
        &mut no_probe,
        options.tap.into(),
        options.out.join(TAP),
    );
    let report = Player::new(&experiment, &mut backend, history, &console).play(stop)?;
    console.conclude(&report, &report.summary)?;
    ensure!(
        report.summary.runs == experiment.scenario.runs,
        "interrupted"
    );
    Ok(())
}

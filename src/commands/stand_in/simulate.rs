//! `quiet-mesh simulate`.

use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use quiet_mesh_core::Catalog;

use super::console::Console;
use super::options::PlayOptions;
use super::out;
use quiet_mesh_sim::player::{History, Player, Resources, Simulated};
use quiet_mesh_testbed::layout::TAP;

/// Every rover of a run holds and then frees the proposal at once. By default the allocator would ask
/// the kernel for that a page at a time, and give it back after each run.
#[allow(unsafe_code)]
fn keep_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes only numbers.
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
    }
}

pub(super) fn simulate(options: &PlayOptions, catalog: &Catalog, stop: &AtomicBool) -> Result<()> {
    keep_heap();
    let experiment = options.open(catalog)?;
    Resources::to_simulate(experiment.setup.fleet.class()).ensure_here("or play fewer rovers")?;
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

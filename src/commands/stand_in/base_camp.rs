//! `quiet-mesh demo --console`: a fleet with something to show, and a gateway beside its first rover.

use std::fs::{self, File};
use std::io::{IsTerminal, stdout};
use std::path::Path;
use std::process::{self, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, ensure};
use quiet_mesh_client::{Client, NewRecord, SOCKET};
use quiet_mesh_core::{Origin, Role, Run, StationId};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::{Fault, FaultKind, Scenario};
use quiet_mesh_testbed::layout::{FLEET, LOGS};
use quiet_mesh_testbed::{ClusterSettings, LAUNCHER};

use crate::commands::terminal::print;

const PACE_S: f64 = 5.0;
const REPORT_BYTES: usize = 128;
const GLANCE: Duration = Duration::from_millis(50);
const GLANCES_A_RECORD: usize = 40;
const NAMES: [&str; 10] = [
    "Alder", "Birch", "Cedar", "Elm", "Fir", "Hazel", "Juniper", "Larch", "Maple", "Oak",
];

/// Names the rovers, puts them on Earth, and has one rover and one relay die, and another rover come and go.
pub(super) fn stage(scenario: &mut Scenario, settings: &mut ClusterSettings) {
    scenario.algorithms.push("orders".to_owned());
    if scenario.has_fence() {
        scenario.class.reports = REPORT_BYTES;
    }
    let (lat, lon) = (36.1, -112.1);
    scenario.origin = Some(Origin { lat, lon });
    for id in scenario.rovers().into_iter().map(usize::from) {
        scenario.stations[id].name = Some(match id {
            0 => "Camp".to_owned(),
            _ => format!("{} {}", NAMES[id % NAMES.len()], id / NAMES.len() + 1),
        });
    }
    let crash = |station, at: Run, until: Option<Run>| Fault {
        at: at as f64 - 0.01,
        until: until.map(|it| it as f64),
        kind: FaultKind::Crash,
        stations: vec![station],
    };
    let relay = scenario.ids_of(Role::Relay).get(2).copied();
    let for_good = (relay.map(|it| crash(it, 1, None)).into_iter()).chain([crash(7, 2, None)]);
    let visits = (3..scenario.runs)
        .step_by(6)
        .map(|it| crash(12, it, Some(it + 3)));
    scenario.faults = for_good.chain(visits).collect();
    if settings.clock == Clock::Virtual {
        settings.pace.get_or_insert(PACE_S);
    }
}

/// Has a gateway run for as long as the `play` of a `scenario`, which is `saved`, into the folder `out`.
pub(super) fn serve_during<T>(
    scenario: &Scenario,
    saved: &Path,
    out: &Path,
    play: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let is_over = AtomicBool::new(false);
    thread::scope(|threads| {
        threads.spawn(|| {
            if let Err(error) = serve(scenario, saved, out, &is_over) {
                eprintln!("error: there is no console: {error:#}");
            }
        });
        let played = play();
        is_over.store(true, Relaxed);
        played
    })
}

fn serve(scenario: &Scenario, saved: &Path, out: &Path, is_over: &AtomicBool) -> Result<()> {
    let goes_on = || {
        thread::sleep(GLANCE);
        !is_over.load(Relaxed)
    };
    let folder = |id| out.join(FLEET).join(format!("station-{id}"));
    while !folder(0).join(SOCKET).exists() {
        if !goes_on() {
            return Ok(());
        }
    }
    let low_relay = scenario.ids_of(Role::Relay).get(8).copied();
    for id in 0..scenario.stations.len() as StationId {
        let percent = match id {
            12 => 4,
            _ if id == 5 || Some(id) == low_relay => 15,
            _ => 60 + id % 40,
        };
        fs::write(folder(id).join("battery"), format!("{percent}\n"))?;
    }
    let log = out.join(LOGS).join("gateway.log");
    let mut gateway = Command::new(env::current_exe()?);
    gateway
        .arg("gateway")
        .arg(folder(0))
        .arg("--scenario")
        .arg(saved);
    if scenario.class.reports > 0 {
        gateway
            .arg("--camp-key")
            .arg(out.join(FLEET).join("camp-key"));
    }
    gateway
        .env(LAUNCHER, process::id().to_string())
        .env("QUIET_MESH_LOG", "info");
    let (mut gateway, mut is_open) = (gateway.stderr(File::create(&log)?).spawn()?, false);
    let (rovers, mut glances) = (scenario.rovers(), 0..);
    while goes_on() {
        if let Some(nth) = glances.next().filter(|it| it % GLANCES_A_RECORD == 0) {
            let nth = nth / GLANCES_A_RECORD;
            let data = format!(r#"{{"rock": "basalt", "grams": {}}}"#, 40 + nth * 37 % 300).into();
            let record = NewRecord {
                key: Some(format!("core-{nth}")),
                data,
            };
            // A rover that is down finds nothing.
            _ = Client::new(folder(rovers[nth % rovers.len()]))
                .with_timeout(20 * GLANCE)
                .send_record(&record, Duration::ZERO);
        }
        if !is_open {
            let said = fs::read_to_string(&log)?;
            ensure!(gateway.try_wait()?.is_none(), "{said}");
            if let Some(url) = said.split_whitespace().find(|it| it.starts_with("http://")) {
                print(format_args!(
                    "console: {url}\ntry too: quiet-mesh rovers {}",
                    folder(0).display()
                ))?;
                open_in_browser(url);
                is_open = true;
            }
        }
    }
    gateway.kill()?;
    Ok(gateway.wait().map(drop)?)
}

/// Only for someone at a desktop. Anyone else has the address.
fn open_in_browser(url: &str) {
    let has_desktop = ["DISPLAY", "WAYLAND_DISPLAY"]
        .map(env::var_os)
        .iter()
        .any(Option::is_some);
    if has_desktop && stdout().is_terminal() {
        let mut opener = Command::new("xdg-open");
        opener.arg(url).stdout(Stdio::null()).stderr(Stdio::null());
        thread::spawn(move || opener.status());
    }
}

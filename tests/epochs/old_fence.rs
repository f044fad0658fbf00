//! Fleets behind the fence of earlier releases, which follow the changelog's steps.

use std::process::Command;

use quiet_mesh_core::Role;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_testing::wait_until;

use crate::common::process::Process;
use crate::common::{Scratch, json, printed, run};

/// That release's own program played each fleet: five rovers and their relays, an epoch over the air
/// from run 12, and 14 runs. Rover 3 has an input of 4,000 that no run has counted.
fn is_silent_until_it_is_laid_again_and_loses_nothing(release: &str) {
    let dir = &Scratch::new();
    let root = env!("CARGO_MANIFEST_DIR");
    let old = format!("{root}/tests/epochs/fenced-fleet-of-{release}.tar.gz");
    let tar = Command::new("tar")
        .args(["xzf", &old])
        .current_dir(&**dir)
        .status();
    assert!(tar.unwrap().success());
    let next = "--out next --after fleet --first-run 18";
    for line in [
        "simulate mesh --out played".to_owned(),
        format!("provision mesh {next}"),
    ] {
        dir.refuses(&line, "must be laid again: quiet-mesh plan mesh --out NEW");
    }
    printed(dir, "plan mesh --runs 0 --out planned");
    printed(
        dir,
        "plan planned --runs 0 --built planned/relays.csv --out built",
    );
    let built = Scenario::load(dir.join("built")).unwrap();
    let all = 0..built.stations.len();

    let line = "channel built --dir air --hold --clock virtual --tap csv";
    let _channel = Process::start(dir, line, "air.log");
    let start = |id| format!("station first/station-{id} --channel air");
    let start = |id| Process::start(dir, &start(id), &format!("{id}.log"));
    let _stations = Vec::from_iter(all.clone().map(start));
    let status =
        |id| String::from_utf8(run(dir, &format!("status first/station-{id}")).stdout).unwrap();
    all.clone()
        .for_each(|id| wait_until(|| status(id).contains("attached")));
    let sum = |run: u64| {
        let line = format!("result first/station-4 --run {run} --wait");
        json(dir, &line)["result"]["sum"].take()
    };
    let frames_heard = |run: u64| dir.read(&format!("air/tap/run-{run}.csv")).lines().count() - 1;
    assert_eq!([0, 12, 13].map(sum), [21, 21, 321]);
    printed(dir, "submit first/station-1 --add 50000");
    printed(dir, "steer air hold 16 --wait");
    assert_eq!(frames_heard(16), 0);
    assert!(
        all.clone().all(|id| status(id).contains("laid again")),
        "{}",
        status(0)
    );

    dir.refuses(&format!("provision built {next} --over-the-air"), "by hand");
    printed(dir, &format!("provision built {next}"));
    // The relays that are left over stay switched on.
    for id in [Role::Rover, Role::Relay]
        .map(|it| built.ids_of(it))
        .concat()
    {
        printed(dir, &format!("rekey first/station-{id} --from next"));
    }
    printed(dir, "submit first/station-2 --add 300 --key counted");
    printed(dir, "submit first/station-3 --add 4000 --key waiting");
    printed(dir, "steer air hold 17 --wait");
    printed(dir, "steer air hold 21 --wait");
    assert!(frames_heard(21) > 0);
    assert_eq!([0, 13, 21].map(sum), [21, 321, 54_321]);
}

#[test]
fn a_fleet_of_0_7_0_goes_on() {
    is_silent_until_it_is_laid_again_and_loses_nothing("0.7.0");
}

#[test]
fn a_fleet_of_0_8_0_goes_on() {
    is_silent_until_it_is_laid_again_and_loses_nothing("0.8.0");
}

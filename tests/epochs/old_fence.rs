//! Fleets behind the fence of earlier releases, which follow the changelog's steps.

use quiet_mesh_core::Role;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_testing::wait_until;

use crate::common::json;
use crate::fleet::Fleet;

/// That release's own program played each fleet: five rovers and their relays, an epoch over the air
/// from run 12, and 14 runs. Rover 3 has an input of 4,000 that no run has counted.
fn is_silent_until_it_is_laid_again_and_loses_nothing(release: &str) {
    let mut fleet = Fleet::unpacked(&format!("fenced-fleet-of-{release}"));
    let next = "--out next --after fleet --first-run 18";
    for line in [
        "simulate mesh --out played".to_owned(),
        format!("provision mesh {next}"),
    ] {
        fleet.refuses(&line, "must be laid again: quiet-mesh plan mesh --out NEW");
    }
    fleet.run("plan mesh --runs 0 --out planned");
    fleet.run("plan planned --runs 0 --built planned/relays.csv --out built");
    let built = Scenario::load(fleet.dir().join("built")).unwrap();
    let all = 0..built.stations.len();

    fleet.start_channel_of("built", "virtual");
    let folder = |id| format!("first/station-{id}");
    (all.clone()).for_each(|id| fleet.switch_on_in(&folder(id), id, "air"));
    let status = |id| fleet.shown(&folder(id));
    all.clone()
        .for_each(|id| wait_until(|| status(id).contains("attached")));
    let sum = |run: u64| {
        let line = format!("result first/station-4 --run {run} --wait");
        json(fleet.dir(), &line)["result"]["sum"].take()
    };
    let frames_heard = |run| fleet.tap(run).len();
    assert_eq!([0, 12, 13].map(sum), [21, 21, 321]);
    fleet.run("submit first/station-1 --add 50000");
    fleet.run("steer air hold 16 --wait");
    assert_eq!(frames_heard(16), 0);
    assert!(
        all.clone().all(|id| status(id).contains("laid again")),
        "{}",
        status(0)
    );

    fleet.refuses(&format!("provision built {next} --over-the-air"), "by hand");
    fleet.run(&format!("provision built {next}"));
    // The relays that are left over stay switched on.
    for id in [Role::Rover, Role::Relay]
        .map(|it| built.ids_of(it))
        .concat()
    {
        fleet.run(&format!("rekey first/station-{id} --from next"));
    }
    fleet.run("submit first/station-2 --add 300 --key counted");
    fleet.run("submit first/station-3 --add 4000 --key waiting");
    fleet.run("steer air hold 17 --wait");
    fleet.run("steer air hold 21 --wait");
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

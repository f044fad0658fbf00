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

/// Six rovers on `sx1262-sf5`, whose runs of 26 s start every minute and are numbered from GPS time.
/// Their second epoch has retired relays 6, 9, 18 and 19, which the scenario still lists.
fn slow_fleet_after_the_steps() -> Fleet {
    let fleet = Fleet::unpacked("slow-fleet-of-0.8.0");
    fleet.run("plan mesh --runs 0 --out planned");
    fleet.run("plan planned --runs 0 --built planned/relays.csv --out built");
    fleet.run("provision built --after fleet --first-run 24000010 --out next");
    fleet.run("rekey first/station-0 --from next");
    fleet
}

#[test]
fn a_fleet_on_a_slow_radio_keeps_its_period_and_its_run_numbers() {
    let fleet = slow_fleet_after_the_steps();
    let start = |folder| fleet.roster(folder).link().start;
    assert_eq!(start("fleet").period_ns, 60_000_000_000);
    assert_eq!(start("next").run, 24_000_010);
    assert_eq!(start("next").ns / 60_000_000_000, 24_000_010);
}

#[test]
fn the_new_fence_has_every_relay_that_was_planned_though_some_ids_were_retired() {
    let fleet = slow_fleet_after_the_steps();
    let built = Scenario::load(fleet.dir().join("built")).unwrap();
    assert_eq!(fleet.roster("next").fence, built.fence());
    assert!(!fleet.roster("next").has_stayed_since(1, 6));
    assert!(fleet.has("next/station-6"));
}

#[test]
fn a_fence_that_is_laid_again_on_a_retired_relay_is_refused() {
    let fleet = Fleet::fenced(&["census"]);
    fleet.run("provision mesh --after fleet --first-run 5 --out second --retire 9 --share-air");
    fleet.run("provision mesh --after second --first-run 6 --out third");
    fleet.change_scenario(|it| it.stations[10].place.x_m += 3.0);
    let line = "provision mesh --after third --first-run 7 --out fourth --share-air";
    fleet.refuses(line, "--reinstate id:9");
    fleet.run(&format!("{line} --reinstate id:9"));
    assert_eq!(fleet.roster("fourth").fence, fleet.scenario().fence());
}

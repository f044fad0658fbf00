//! Runs that a fence owes, and loses. Release 0.7.0 committed their like.

use quiet_mesh_core::{PhaseKind, StationId};
use quiet_mesh_scenario::{Scenario, Station};
use quiet_mesh_sim::Sim;

use crate::fence::{canyon, counted, decision, fleet, play_until, relays};
use crate::roots::{impair, served};

/// All rovers stand within a kilometre of the fence's western end.
fn in_the_west() -> Scenario {
    let mut scenario = canyon(60, 7_500.0, 1);
    let rovers = &mut scenario.stations[..60];
    let mut places = Vec::from_iter(rovers.iter().map(|it| it.place));
    places.retain(|it| it.x_m < 1_000.0);
    for (Station { place, .. }, to) in rovers.iter_mut().zip(places.iter().cycle()) {
        *place = *to;
    }
    scenario
}

fn east_m(scenario: &Scenario, id: StationId) -> f64 {
    scenario.stations[usize::from(id)].place.x_m
}

fn all_commit(sim: &mut Sim, scenario: &Scenario) -> bool {
    let run = sim.play_run(&mut ());
    (scenario.rovers().into_iter()).all(|id| decision(sim, id, run).is_some())
}

fn outlives_deaths_in_the_gather(scenario: &Scenario, struck: &[StationId]) {
    assert_eq!(served(scenario, struck), scenario.rovers());
    let mut sim = fleet(scenario);
    play_until(&mut sim, PhaseKind::Gather);
    struck.iter().for_each(|&id| sim.crash(id));
    let has_committed = all_commit(&mut sim, scenario);
    counted(&mut sim, &scenario.rovers());
    assert!(has_committed, "an owed run is lost");
}

#[test]
#[should_panic(expected = "an owed run is lost")]
fn known_issue_a_run_commits_although_nine_relays_at_the_centre_die_in_it() {
    let scenario = in_the_west();
    let layout = scenario.layout().unwrap().unwrap();
    let mut stations = Vec::from_iter((0..).zip(&layout.fence().stations));
    stations.sort_by_key(|it| layout.rank(it.0));
    let struck = Vec::from_iter(stations[..9].iter().map(|it| it.1.id));
    outlives_deaths_in_the_gather(&scenario, &struck);
}

#[test]
#[should_panic(expected = "an owed run is lost")]
fn known_issue_a_run_commits_although_the_fence_breaks_between_the_centre_and_the_rovers() {
    let scenario = in_the_west();
    let mut struck = relays(&scenario);
    struck.retain(|&id| (1_900.0..3_450.0).contains(&east_m(&scenario, id)));
    outlives_deaths_in_the_gather(&scenario, &struck);
}

#[test]
#[should_panic(expected = "no run commits")]
fn known_issue_a_quorum_commits_beyond_links_that_work_only_away_from_the_centre() {
    let scenario = in_the_west();
    let mut sim = fleet(&scenario);
    counted(&mut sim, &scenario.rovers());
    let is_west = |id| east_m(&scenario, id) < 2_200.0;
    impair(&mut sim, &scenario, |from, to| {
        f64::from(is_west(from) && !is_west(to))
    });
    let has_committed = (0..8).any(|_| all_commit(&mut sim, &scenario));
    assert!(has_committed, "no run commits");
}

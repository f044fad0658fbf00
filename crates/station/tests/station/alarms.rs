//! What a station tells of its troubles, also if it is switched off between runs.

use std::sync::atomic::Ordering;

use quiet_mesh_radio::control::Clock;

use crate::disk::with_faulty_disk;
use crate::fixture::*;

fn has_alarm(site: &Site, words: &str) -> bool {
    site.status(0).alarms.iter().any(|it| it.contains(words))
}

#[test]
fn aborts_in_a_row_are_counted_through_restarts() {
    let mut site = Site::after_run_0(&rovers(4));
    (1..4).for_each(|id| site.stop(id));
    for run in 1..=3 {
        site.play_through(run);
        site.start_stations([0]);
        assert_eq!(has_alarm(&site, "since run 1 has aborted"), run == 3);
    }
    site.start_stations(1..4);
    site.play_through(4);
    site.start_stations([0]);
    assert!(!has_alarm(&site, "has aborted"));
}

#[test]
fn a_run_that_the_disk_aborts_says_so() {
    let (mut site, faults) = with_faulty_disk(&rovers(4), Clock::Virtual);
    site.play_through(0);
    faults.is_full.store(true, Ordering::SeqCst);
    site.play_through(1);
    let report = serde_json::json!(site.report(0, 1));
    assert_eq!(report["abort"]["reason"], "not-saved");
}

#[test]
fn a_relay_that_is_unheard_twice_raises_an_alarm_through_restarts() {
    let scenario = canyon(4);
    let mut site = Site::provision(&quiet_mesh_testbed::roster_of(&scenario).unwrap());
    site.start_air_over(&scenario, Clock::Virtual);
    site.start_stations(site.roster.ids());
    site.play_through(0);
    let guard = scenario
        .fence()
        .unwrap()
        .stations
        .into_iter()
        .find(|it| it.colour.is_none());
    site.stop(guard.unwrap().id);
    for run in 1..=2 {
        site.start_stations([0]);
        site.play_through(run);
        assert_eq!(has_alarm(&site, "relays are down"), run == 2);
    }
}

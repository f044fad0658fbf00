//! Two timetables of one fleet.

use quiet_mesh_core::Run;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::{Address, PublicFleet};

use crate::fixture::*;
use crate::toy::Station;

/// Its runs take 1.024 s, so the period has room for three.
fn timetable(shift_ms: i64) -> PublicFleet {
    let mut fleet = toy_fleet();
    (fleet.timing.period_ns, fleet.shift_ns) = (3_100_000_000, shift_ms * 1_000_000);
    fleet
}

/// Stations 0 to 3 play the timetable with that shift, and the rest that with none.
fn split(config: &Site, shift_ms: i64) -> (Running, Vec<Station>) {
    let mut channel = Running::start(config);
    let start = |id| station_of(&timetable(shift_ms * i64::from(id < 4)), config, id);
    let stations = Vec::from_iter((0..STATIONS).map(start));
    channel.await_stations(&everyone());
    (channel, stations)
}

fn has_played(station: &Station, run: Run) -> bool {
    let toy = station.toy();
    toy.times.contains(&deadline(run)) && toy.spoken.iter().any(|it| it.0.run() == Some(run))
}

#[test]
fn each_side_plays_its_own_runs_in_turn_is_tapped_and_is_overheard_by_those_who_search() {
    for clock in [Clock::Virtual, Clock::Real] {
        for shift_ms in [1024, -1500] {
            let mut config = config();
            config.clock = clock;
            let (mut channel, stations) = split(&config, shift_ms);
            [3, 4]
                .iter()
                .for_each(|&id| stations[id].toy().searches = true);
            channel.play_to(deadline(2));
            assert!(stations.iter().all(|it| has_played(it, 1)));
            assert!(clock == Clock::Real || are_at(&stations, deadline(2)));
            let starts = [0, 11].map(|id| stations[id].first_told(at(1, 1)).1);
            assert_eq!(starts[0] > starts[1], shift_ms > 0);
            let overhears = [2, 3, 4, 5].map(|id| stations[id].toy().overheard > 0);
            assert_eq!(overhears, [false, true, true, false]);

            // Post 0 hears station 0 alone, and post 2 only the others.
            let has_post = |rows: &[Row]| [0, 2].map(|post| rows.iter().any(|it| it.post == post));
            assert_eq!(has_post(&tap_rows(&config, 1)), [false, true]);
            (config.tap_dir).push(format!("shift-{}", timetable(shift_ms).shift_ns));
            assert_eq!(has_post(&tap_rows(&config, 1)), [true, false]);
        }
    }
}

#[test]
fn controllers_follow_the_larger_side_and_no_station_that_changes_over_plays_a_run_twice() {
    let config = config();
    let (mut channel, mut stations) = split(&config, 1024);
    channel.play_to(at(1, 1));
    assert!(are_at(&stations[..4], deadline(0)));
    for id in 4..9 {
        drop(stations.remove(id.into()));
        let address = Address::of_channel(&config.dir);
        let moved = Station::start(address, id, timetable(1024), deadline(1));
        stations.insert(id.into(), moved);
    }
    channel.await_stations(&everyone());
    channel.play_to(at(3, 1));
    let played = |run| Vec::from_iter((0..12).filter(|&id| has_played(&stations[id], run)));
    assert_eq!(
        (played(1), played(2).len()),
        (vec![0, 1, 2, 3, 9, 10, 11], 12)
    );
    assert!(are_at(&stations[..9], at(3, 1)) && are_at(&stations[9..], deadline(3)));
    assert_eq!(channel.status().time, at(3, 1));
}

//! Two stations started from one copied folder.

use quiet_mesh_core::{Agreement, Event, Fate, Input, Time};
use quiet_mesh_search::huddle;
use quiet_mesh_sim::Setup;

use crate::{Station, play_run};

const ROVERS: u16 = 5;

/// Only station 0 has a tally.
fn fleet(tally: u32) -> (Setup, Vec<Station>) {
    let setup = huddle(ROVERS.into(), Agreement::default());
    let station = |id| Station::new(&setup, id, 1, if id == 0 { tally } else { 0 });
    let stations = (0..ROVERS).map(station).collect();
    (setup, stations)
}

fn is_reported(stations: &[Station]) -> bool {
    let mut events = stations.iter().flat_map(|station| &station.events);
    events.any(|event| matches!(event, Event::CloneHeard(_)))
}

/// Plays `runs`, and checks that each commit counts station 0 once at most, at one of `tallies`.
fn play(setup: &Setup, stations: &mut [Station], runs: std::ops::Range<u64>, tallies: &[u64]) {
    for run in runs {
        play_run(setup, stations, run);
        let Station { node, store, .. } = &stations[1];
        let decision = node.outcome(run, store).unwrap().unwrap().decision.unwrap();
        let (count, sum) = (&decision.result["count"], &decision.result["sum"]);
        match &decision.excluded[..] {
            [] => assert!(*count == ROVERS && tallies.iter().any(|&tally| *sum == tally)),
            excluded => assert!(excluded == [0] && *sum == 0),
        }
    }
}

#[test]
fn copies_of_a_new_folder_are_reported_and_counted_once() {
    let (setup, mut stations) = fleet(10);
    stations.push(Station::new(&setup, 0, 2, 3));
    play(&setup, &mut stations, 0..4, &[10, 3]);
    assert!(is_reported(&stations));
    let Station { node, store, .. } = stations.last().unwrap();
    let fate = node.fate(0, Some("first"), store).unwrap();
    assert!(
        !matches!(fate, Fate::Counted { .. }),
        "no run counted the 3"
    );
}

#[test]
fn a_copy_of_a_running_station_is_reported_and_counted_once() {
    let (setup, mut stations) = fleet(10);
    play(&setup, &mut stations, 0..2, &[10]);
    assert!(!is_reported(&stations));
    let mut copy = stations[0].restarted(&setup, 2);
    let slot = setup.fleet.timing().slots_per_run;
    copy.advance(Time::At { run: 1, slot });
    stations.push(copy);
    play(&setup, &mut stations, 2..6, &[10]);
    assert!(is_reported(&stations));
}

#[test]
fn a_station_that_wakes_after_its_copy_was_counted_keeps_the_copys_tally() {
    let blocks = fleet(0).0.fleet.timing().blocks_per_run();
    for wakes_in in [1, blocks / 2, blocks] {
        let (setup, mut stations) = fleet(10);
        let timing = setup.fleet.timing();
        play(&setup, &mut stations, 0..1, &[10]);
        let mut copy = stations[0].restarted(&setup, 2);
        let slot = timing.slots_per_run;
        copy.advance(Time::At { run: 0, slot });
        copy.node.submit(1, &Input::add(5));
        copy.advance(Time::At { run: 0, slot });
        let mut sleeper = std::mem::replace(&mut stations[0], copy);
        play(&setup, &mut stations, 1..3, &[15]);

        for slot in [wakes_in * timing.block_slots, slot] {
            sleeper.advance(Time::At { run: 2, slot });
        }
        stations[0] = sleeper;
        play(&setup, &mut stations, 3..5, &[15]);
        assert!(!stations[0].node.status().recovering);
    }
}

#[test]
fn copies_in_the_same_state_send_different_frames() {
    let (setup, _) = fleet(0);
    let frame = |salt| {
        let mut station = Station::new(&setup, 0, salt, 10);
        station.advance(Time::At { run: 0, slot: 0 });
        station.frame(&setup, 0)
    };
    assert_eq!(frame(1), frame(1));
    assert_ne!(frame(1), frame(2));
}

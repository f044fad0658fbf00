//! Stations that come back to a clock that has stepped back while they were down.

use std::collections::HashSet;
use std::fs;

use quiet_mesh_core::{Fence, Place, Role, Run, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;
use quiet_mesh_station::Folder;

use crate::epochs::{install, provision_next};
use crate::fixture::*;
use crate::identity::holds_keys_of;
use crate::script::{Script, answers};

/// Whether the station at `place` has a plan for a block, and a frame for its first slot.
fn play(site: &Site, clock: Clock, script: &Script, place: Place, at: (Run, u64)) -> [bool; 2] {
    let ((run, block), slot) = (at, site.timing().block(at.1).first_slot);
    let mut stream = script.attach(&[
        ToStation::Welcome(clock),
        ToStation::Time(Time::At { run, slot }),
        ToStation::AskPlan { run, block, place },
        ToStation::AskFrame(slot),
    ]);
    answers(&mut stream, 2).map_or([false; 2], |it| [it[0], it[1]])
}

/// Plays the start of run 0, puts back the clock, and plays on from `folders` as they were before
/// their first start and from the other stations' identities. Returns the frames heard twice.
fn frames_heard_twice(folders: &[StationId]) -> usize {
    let mut site = Site::provision(&rovers(3));
    copy_folder(&site.path("fleet"), &site.path("image"));
    site.start_air(Clock::Virtual);
    site.start_stations(0..3);
    site.play_to(0, 2 * site.timing().block_slots);
    site.stations.clear();
    site.air = None;
    let before = site.tap(0);

    fs::remove_dir_all(site.path("air")).unwrap();
    (0..3).for_each(|id| site.folder(id).wipe().unwrap());
    for &id in folders {
        let image = Folder::of(&site.path("image"), id);
        copy_folder(image.path(), site.folder(id).path());
    }
    site.start_air(Clock::Virtual);
    site.start_stations(0..3);
    site.play_through(3);
    assert_eq!(site.census(0, 3), (3, 0));
    let frames: HashSet<_> = site.tap(0).into_iter().map(|it| it.1).collect();
    before.iter().filter(|it| frames.contains(&it.1)).count()
}

#[test]
fn no_frame_is_heard_twice_when_slots_are_played_again() {
    assert_eq!(frames_heard_twice(&[]), 0);
    // The control: a seeded folder's first start draws no salt.
    assert!(frames_heard_twice(&[0, 1, 2]) > 10);
}

#[test]
fn a_relay_that_restarts_plays_no_more_of_its_run_on_a_real_clock() {
    let fence = Fence::straight(500.0, 250.0, 3);
    let (relay, mut roles) = (fence.relays[0], vec![Role::Rover; 3]);
    roles.resize(3 + fence.relays.len(), Role::Relay);
    for clock in [Clock::Real, Clock::Virtual] {
        let mut site = Site::provision(&roster(&roles).fenced(fence.clone()).unwrap());
        let script = Script::of(&site);
        let plans = |site: &Site, at| play(site, clock, &script, relay.place, at)[0];
        site.start_stations([relay.id]);
        assert!(plans(&site, (5, 0)) && plans(&site, (5, 1)));
        wait_until(|| holds_keys_of(&site.folder(relay.id), 5) == [true; 2]);
        for _restart in 0..2 {
            site.stop(relay.id);
            site.folder(relay.id).wipe().unwrap();
            site.start_stations([relay.id]);
            assert!(!plans(&site, (4, 0)));
            assert_eq!(plans(&site, (5, 0)), clock == Clock::Virtual);
        }
        assert!(plans(&site, (6, 0)));
    }
}

#[test]
fn a_station_that_tries_its_next_epoch_and_comes_back_seals_no_slot_twice() {
    let mut site = Site::provision(&rovers(3));
    let out = provision_next(&mut site, 3, 6, &[]);
    install(&site, 0, Folder::of(&out, 0)).unwrap();
    let script = Script::of(&site);
    site.start_stations([0]);
    let play = |block| play(&site, Clock::Virtual, &script, Place::default(), (5, block));
    assert_eq!(play(2), [true, true]);
    for _epoch in 0..2 {
        let mut stream = script.attach(&[ToStation::Refused("another epoch")]);
        assert_eq!(answers(&mut stream, 1), None);
    }
    assert_eq!([1, 2, 3].map(play), [[false; 2], [true, false], [true; 2]]);
}

#[test]
fn a_fleet_that_is_killed_in_a_run_is_counted_again_two_runs_later() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.play_to(1, site.timing().block_slots);
    site.stations.clear();
    site.start_stations(0..4);
    site.play_through(3);
    for id in 0..4 {
        assert_eq!(site.report(id, 2).excluded, Some(vec![0, 1, 2, 3]));
        assert_eq!(site.census(id, 3), (4, 5));
    }
}

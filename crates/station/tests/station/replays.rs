//! Stations that come back to a clock that has stepped back while they were down.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::os::unix::net::UnixStream;

use quiet_mesh_core::{PhaseKind, Place, Role, Run, StationId, Time, Timing};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_station::{Folder, Roster, catch_up};

use crate::epochs::{install, provision_next};
use crate::fixture::*;
use crate::relays::announcement;
use crate::script::{Script, answers, encoded};

/// A script plays no run that could confirm an epoch, so the station is told that the others have it.
fn rekey(site: &Site, id: StationId, announcement: &[u8]) {
    let given = (announcement, Default::default());
    catch_up(&site.folder(id), given, None, &Default::default()).unwrap();
    site.client(id).reload().unwrap();
}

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

/// A roster with a fence, and a listener of it.
fn fenced() -> (Roster, StationId) {
    let scenario = canyon(40);
    let listener = scenario
        .fence()
        .unwrap()
        .stations
        .into_iter()
        .find(|it| it.colour.is_some());
    (
        quiet_mesh_testbed::roster_of(&scenario).unwrap(),
        listener.unwrap().id,
    )
}

/// Plays run 0 with the relays alone, and gives the slots in which a deaf post beside a listener heard calls:
/// in the contests, and in the blobs.
fn calls(site: &mut Site, scenario: &Scenario) -> [Vec<u64>; 2] {
    let _ = fs::remove_dir_all(site.path("air"));
    // A relay that has kept its disk follows no clock from before its last save, as the run started.
    Air::resume_at(&site.path("air"), Time::At { run: 0, slot: 0 });
    site.start_air_over(scenario, Clock::Virtual);
    site.start_stations(scenario.ids_of(Role::Relay));
    let timing = site.timing();
    let kind = |&slot: &u64| timing.block_at(slot).unwrap().kind;
    site.play_to(0, (0..).find(|it| kind(it) == PhaseKind::Offers).unwrap());
    site.stations.clear();
    site.air = None;
    [PhaseKind::Contest, PhaseKind::Blobs].map(|phase| {
        Vec::from_iter(
            site.slots_heard([0])
                .into_iter()
                .filter(|it| kind(it) == phase),
        )
    })
}

/// Whatever its disk has kept, also if the whole folder is from before its first start.
#[test]
fn a_listeners_draws_never_sound_twice() {
    let mut scenario = canyon(40);
    scenario.posts = Post::numbered([scenario.stations[usize::from(fenced().1)].place]);
    scenario.impairments.deaf_db = 11.0;
    let mut site = Site::provision(&fenced().0);
    let fleet = site.path("fleet");
    copy_folder(&fleet, &site.path("seeded"));
    let mut heard = vec![calls(&mut site, &scenario)];
    copy_folder(&fleet, &site.path("used"));
    heard.push(calls(&mut site, &scenario));
    site.roster
        .ids()
        .for_each(|id| site.folder(id).wipe().unwrap());
    heard.push(calls(&mut site, &scenario));
    copy_folder(&site.path("used"), &fleet);
    heard.push(calls(&mut site, &scenario));
    for _ in 0..2 {
        // As `provision` leaves it without a seed.
        copy_folder(&site.path("seeded"), &fleet);
        for id in site.roster.ids() {
            fs::write(site.file(id, "identity/never-started"), "").unwrap();
        }
        heard.push(calls(&mut site, &scenario));
    }
    for phase in 0..2 {
        let distinct: HashSet<_> = heard
            .iter()
            .map(|it| &it[phase])
            .filter(|it| !it.is_empty())
            .collect();
        assert_eq!(distinct.len(), heard.len(), "phase {phase}");
    }
    // The control: a seeded folder's first start draws no salt.
    copy_folder(&site.path("seeded"), &fleet);
    assert_eq!(calls(&mut site, &scenario), heard[0]);
}

/// The radio may still hold an earlier start's draws, which this start's salt does not describe.
#[test]
fn a_relay_that_starts_in_a_roll_call_replaces_no_pledge() {
    let (roster, id) = fenced();
    for is_in_time in [false, true] {
        let mut site = Site::provision(&roster);
        let (script, timing) = (Script::of(&site), site.timing());
        site.start_stations([id]);
        let start = [
            ToStation::Welcome(Clock::Virtual),
            in_run_5(roll_call(&timing).first_slot * u64::from(!is_in_time)),
        ];
        assert_eq!(pledges(&timing, script.attach(&start)), [is_in_time; 5]);
    }
}

/// So may it hold the old epoch's, while rovers would contend under the new one's.
#[test]
fn nor_does_one_that_catches_up_with_an_epoch_after_its_roll_call() {
    let (roster, id) = fenced();
    for is_in_time in [false, true] {
        let mut site = Site::provision(&roster);
        let (script, timing, bytes) = (Script::of(&site), site.timing(), announcement(&site, 4));
        site.start_stations([id]);
        let (roll_call, end) = (roll_call(&timing), timing.slots_per_run);
        let (run, slot) = [(5, roll_call.first_slot), (4, end)][usize::from(is_in_time)];
        let (block, place) = (roll_call.index, Place::default());
        let mut stream = script.attach(&[
            ToStation::Welcome(Clock::Virtual),
            ToStation::Time(Time::At { run: 4, slot: end }),
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskPlan {
                run: 5,
                block,
                place,
            },
        ]);
        assert_eq!(answers(&mut stream, 1), Some(vec![!is_in_time]));
        rekey(&site, id, &bytes);
        wait_until(|| site.status(id).epoch == 1);
        assert_eq!(pledges(&timing, stream), [is_in_time; 5]);
    }
}

fn roll_call(timing: &Timing) -> quiet_mesh_core::Block {
    let mut blocks = (0..).map(|it| timing.block(it));
    blocks.find(|it| it.kind == PhaseKind::RollCall).unwrap()
}

fn in_run_5(slot: u64) -> ToStation<'static> {
    ToStation::Time(Time::At { run: 5, slot })
}

/// Whether a relay gives each pledge of run 5.
fn pledges(timing: &Timing, mut stream: UnixStream) -> Vec<bool> {
    for index in (0..timing.blocks_per_run()).filter(|&it| !timing.pledge(it).is_empty()) {
        let (run, block, place) = (5, timing.pledge(index).start, Place::default());
        let time = in_run_5(timing.block(index).first_slot);
        let asked = encoded(&[time, ToStation::AskPlan { run, block, place }]);
        stream.write_all(&asked).unwrap();
    }
    answers(&mut stream, 5).unwrap()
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
fn a_fleet_that_is_killed_in_a_run_is_counted_in_the_next() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.play_to(1, site.timing().block_slots);
    site.stations.clear();
    site.start_stations(0..4);
    site.play_through(2);
    for id in 0..4 {
        assert_eq!(site.census(id, 2), (4, 5));
    }
}

/// A radio that was written for an earlier fence asks 2 s ahead, which may be before the epoch begins.
#[test]
fn a_roll_call_is_planned_under_the_epoch_that_it_falls_in() {
    let ((roster, id), place) = (fenced(), Place::default());
    for is_in_time in [true, false] {
        let mut site = Site::provision(&roster);
        let (script, timing, bytes) = (Script::of(&site), site.timing(), announcement(&site, 5));
        site.start_stations([id]);
        let rekey = || rekey(&site, id, &bytes);
        is_in_time.then(rekey);
        let mut blocks = (0..).map(|it| timing.block(it));
        let roll_call = blocks.find(|it| it.kind == PhaseKind::RollCall).unwrap();
        let (run, block, slot) = (5, roll_call.index, roll_call.first_slot);
        let mut stream = script.attach(&[
            ToStation::Welcome(Clock::Virtual),
            ToStation::Time(Time::At { run: 4, slot: 0 }),
            ToStation::AskPlan { run, block, place },
        ]);
        assert_eq!(answers(&mut stream, 1), Some(vec![false]));
        (!is_in_time).then(rekey);
        let asked = [
            ToStation::Time(Time::At { run, slot: 0 }),
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskPlan { run, block, place },
            ToStation::AskFrame(slot),
        ];
        stream.write_all(&encoded(&asked)).unwrap();
        assert_eq!(answers(&mut stream, 2), Some(vec![true; 2]));
        assert_eq!(site.status(id).epoch, 1);
    }
}

//! Stations that come back to a clock that has stepped back while they were down.

use std::collections::HashSet;
use std::fs;
use std::io::Write;

use quiet_mesh_core::{Fence, FenceRelay, PhaseKind, Place, Role, Run, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::ToStation;
use quiet_mesh_station::{
    Folder, OperatorFolder, Roster, RosterChanges, Secret, announce, install_announcement,
};

use crate::epochs::{install, provision_next};
use crate::fixture::*;
use crate::script::{Script, answers, encoded, next_plan};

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

/// A roster with a fence, and a listener of it. So many rovers' polls never fall alike by chance.
fn fenced() -> (Roster, FenceRelay) {
    let fence = Fence::straight(500.0, 250.0, 40);
    let listener = *fence.relays.iter().find(|it| it.listens()).unwrap();
    let mut roles = vec![Role::Rover; 40];
    roles.resize(40 + fence.relays.len(), Role::Relay);
    (roster(&roles).fenced(fence).unwrap(), listener)
}

/// A listener's plans for the cells of run 5, phase by phase.
fn draws(site: &Site, clock: Clock, script: &Script, place: Place) -> Vec<Vec<u8>> {
    let (run, timing, mut phases) = (5, site.timing(), Vec::<Vec<u8>>::new());
    let mut stream = script.attach(&[ToStation::Welcome(clock)]);
    let blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
    for layout in blocks.filter(|it| it.pledged_at.is_some()) {
        let (block, slot) = (layout.index, layout.first_slot);
        let time = Some(Time::At { run, slot }).filter(|_| layout.kind == PhaseKind::RollCall);
        let asked = Vec::from_iter(time.map(ToStation::Time));
        stream.write_all(&encoded(&asked)).unwrap();
        let plan = next_plan(&mut stream, ToStation::AskPlan { run, block, place });
        if layout.kind == PhaseKind::Entries {
            phases.extend((layout.in_phase == 0).then(Vec::new));
            phases.last_mut().unwrap().extend(plan);
        } else if layout.kind.opens_cells() {
            phases.push(plan);
        }
    }
    phases
}

/// Whatever its disk has kept, on either clock, also if the whole folder is from before its first start.
#[test]
fn a_listeners_draws_never_sound_twice() {
    let (roster, listener) = fenced();
    for clock in [Clock::Real, Clock::Virtual] {
        let mut site = Site::provision(&roster);
        let (script, folder) = (Script::of(&site), site.folder(listener.id));
        copy_folder(folder.path(), &site.path("seeded"));
        let start = |site: &mut Site| {
            site.start_stations([listener.id]);
            let draws = draws(site, clock, &script, listener.place);
            site.stop(listener.id);
            draws
        };
        let mut heard = vec![start(&mut site)];
        copy_folder(folder.path(), &site.path("used"));
        heard.push(start(&mut site));
        folder.wipe().unwrap();
        heard.push(start(&mut site));
        copy_folder(&site.path("used"), folder.path());
        heard.push(start(&mut site));
        for _ in 0..2 {
            // As `provision` leaves it without a seed.
            copy_folder(&site.path("seeded"), folder.path());
            fs::write(folder.path().join("identity/never-started"), "").unwrap();
            heard.push(start(&mut site));
        }
        let (contests, votes) = (0, heard[0].len() - 1);
        for phase in [contests, votes] {
            let distinct: HashSet<_> = heard.iter().map(|it| &it[phase]).collect();
            assert_eq!(distinct.len(), heard.len(), "{clock:?}, phase {phase}");
        }
        // The control: a seeded folder's first start draws no salt.
        copy_folder(&site.path("seeded"), folder.path());
        assert_eq!(start(&mut site), heard[0]);
    }
}

/// The radio may still hold an earlier start's draws, which this start's salt does not describe.
#[test]
fn a_relay_answers_only_a_roll_call_that_it_has_planned() {
    let (roster, FenceRelay { id, place, .. }) = fenced();
    for has_planned in [false, true] {
        let mut site = Site::provision(&roster);
        let (script, timing) = (Script::of(&site), site.timing());
        site.start_stations([id]);
        let mut blocks = (0..).map(|it| timing.block(it));
        let roll_call = blocks.find(|it| it.kind == PhaseKind::RollCall).unwrap();
        let (run, block, slot) = (5, roll_call.index, roll_call.first_slot);
        let block = block + u64::from(!has_planned);
        let mut stream = script.attach(&[
            ToStation::Welcome(Clock::Virtual),
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskPlan { run, block, place },
            ToStation::AskFrame(slot),
        ]);
        assert_eq!(answers(&mut stream, 2).unwrap()[1], has_planned);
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

/// A radio asks 2 s ahead, which on a short period is before the epoch begins.
#[test]
fn a_roll_call_is_planned_under_the_epoch_that_it_falls_in_or_is_not_answered() {
    let (roster, FenceRelay { id, place, .. }) = fenced();
    for is_in_time in [true, false] {
        let mut site = Site::provision(&roster);
        let (script, timing, out) = (Script::of(&site), site.timing(), site.path("next"));
        let (mut next, changes) = (roster.clone(), RosterChanges::default());
        next.first_run = 5;
        let next = next.after(&site.roster, &changes).unwrap();
        let last = OperatorFolder::open(&site.path("fleet")).unwrap();
        announce(
            &out,
            &last,
            &next,
            None,
            Secret::Insecure { seed: 2 },
            &changes,
        )
        .unwrap();
        site.start_stations([id]);
        let rekey = || {
            let bytes = fs::read(out.join("announcement")).unwrap();
            install_announcement(&site.folder(id), &bytes, &Default::default()).unwrap();
            site.client(id).reload().unwrap();
        };
        is_in_time.then(rekey);
        let mut blocks = (0..).map(|it| timing.block(it));
        let roll_call = blocks.find(|it| it.kind == PhaseKind::RollCall).unwrap();
        let (run, block, slot) = (5, roll_call.index, roll_call.first_slot);
        let mut stream = script.attach(&[
            ToStation::Welcome(Clock::Virtual),
            ToStation::Time(Time::At { run: 4, slot: 0 }),
            ToStation::AskPlan { run, block, place },
        ]);
        assert_eq!(answers(&mut stream, 1), Some(vec![true]));
        (!is_in_time).then(rekey);
        let asked = [
            ToStation::Time(Time::At { run, slot }),
            ToStation::AskFrame(slot),
        ];
        stream.write_all(&encoded(&asked)).unwrap();
        assert_eq!(answers(&mut stream, 1), Some(vec![is_in_time]));
        assert_eq!(site.status(id).epoch, 1);
    }
}

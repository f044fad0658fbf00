//! What a fixed station's own faults let the posts hear.

use std::fs;

use quiet_mesh_core::{Courier, Fountain, Keys, PhaseKind, Role, Run, StationId, Timing};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::geometry::shifted;
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_station::{Daemon, OperatorFolder, Secret, announce, hand_announcement};
use quiet_mesh_testbed::roster_of;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::lockstep::{Frames, line, play_in_its_time};

const PARKED: StationId = 3;
const RELAY: StationId = 4;

/// Three free rovers and a parked one, with a post beside each station.
fn scenario() -> Scenario {
    let mut scenario = canyon(3);
    scenario.stations[usize::from(PARKED)].role = Role::Rover;
    scenario.posts = Post::numbered(scenario.stations.iter().map(|it| it.place));
    scenario.fit_fence().unwrap();
    scenario
}

/// The fleet of [`scenario`], on the ground as it really is.
fn start(ground: &Scenario) -> Site {
    let mut site = Site::provision(&roster_of(&scenario()).unwrap());
    site.start_air_over(ground, Clock::Virtual);
    site.start_stations(site.roster.clone().ids());
    site
}

/// The slot, the post and the length of each frame that was heard in `run`.
pub fn heard(site: &Site, run: Run) -> Vec<String> {
    let tap = fs::read_to_string(site.path(&format!("air/tap/run-{run}.csv"))).unwrap();
    Vec::from_iter(tap.lines().map(|it| it.rsplit_once(',').unwrap().0.into()))
}

/// That of an epoch which changes only the keys.
pub fn announcement(site: &Site, first_run: Run) -> Vec<u8> {
    announcement_of(site, first_run, false)
}

fn announcement_of(site: &Site, first_run: Run, is_theft: bool) -> Vec<u8> {
    let (out, seed) = if is_theft { ("theft", 3) } else { ("next", 2) };
    let (mut next, changes, out) = (site.roster.clone(), Default::default(), site.path(out));
    next.not_before = first_run;
    let mut next = next.after(&site.roster, &changes).unwrap();
    next.is_theft = is_theft;
    let last = OperatorFolder::open(&site.path("fleet")).unwrap();
    let secret = Secret::Insecure { seed };
    announce(&out, &last, &next, None, secret, &changes).unwrap();
    fs::read(out.join("announcement")).unwrap()
}

pub fn rekey(site: &Site, id: StationId, announcement: &[u8]) {
    hand_announcement(&site.folder(id), announcement, &Default::default()).unwrap();
    site.client(id).reload().unwrap();
}

#[test]
fn posts_hear_a_lost_or_old_store_as_a_restart() {
    // The fence was not sounded, so its stations have much to measure.
    let mut rough = scenario();
    rough.impairments.shadowing = 0.1;
    let after = |fault: fn(&Site, StationId)| {
        let mut site = start(&rough);
        site.play_through(0);
        for id in [PARKED, RELAY] {
            site.folder(id).back_up(&site.file(id, "backup")).unwrap();
        }
        site.play_through(4);
        for id in [PARKED, RELAY] {
            site.stop(id);
            fault(&site, id);
        }
        site.start_stations([PARKED, RELAY]);
        // The new store gets a write before it has seen a run.
        site.add(PARKED, 1, "a");
        site.start_stations([PARKED, RELAY]);
        site.play_through(5);
        heard(&site, 5)
    };
    let restart = after(|_, _| {});
    let faults: [fn(&Site, StationId); 5] = [
        // These two leave the log.
        |site, id| fs::remove_file(site.folder(id).store()).unwrap(),
        |site, id| _ = fs::copy(site.file(id, "backup"), site.folder(id).store()).unwrap(),
        |site, id| site.folder(id).wipe().unwrap(),
        |site, id| (site.folder(id).roll_back(&site.file(id, "backup"))).unwrap(),
        |site, id| fs::write(site.file(id, "identity/gauges"), "torn").unwrap(),
    ];
    assert_eq!(faults.map(|it| after(it) == restart), [true; 5]);
    let both_lost = after(|site, id| {
        site.folder(id).wipe().unwrap();
        fs::remove_file(site.file(id, "identity/gauges")).unwrap();
    });
    assert!(both_lost != restart, "the control");
}

#[test]
fn a_relay_that_is_paused_as_an_epoch_begins_does_not_show_it() {
    let play = |has_epoch: bool, (pauses_in, resumes_in): (PhaseKind, PhaseKind)| {
        let mut site = start(&scenario());
        if has_epoch {
            let bytes = announcement(&site, 2);
            site.roster.ids().for_each(|id| rekey(&site, id, &bytes));
        }
        let timing = site.timing();
        let slot_of = |kind| (0..).find(|&it| timing.block_at(it).unwrap().kind == kind);
        site.play_to(1, slot_of(pauses_in).unwrap());
        site.control().set_stopped(&[RELAY], true).unwrap();
        site.play_to(2, slot_of(resumes_in).unwrap());
        site.control().set_stopped(&[RELAY], false).unwrap();
        site.play_through(3);
        assert_eq!(site.status(RELAY).epoch, u32::from(has_epoch));
        [2, 3].map(|run| heard(&site, run))
    };
    use PhaseKind::{Count, Delivery, RollCall, Silence};
    let [early, late, _] = [(Count, Silence), (Count, RollCall), (Delivery, RollCall)].map(|it| {
        let twin = play(false, it);
        assert!(play(true, it) == twin, "{it:?}");
        twin
    });
    assert!(early != late, "the control: the posts hear that relay");
}

#[test]
fn a_root_whose_disk_hangs_on_one_change_does_not_foretell_a_theft() {
    let mut ground = scenario();
    // Only a post at the edge of its reach can tell one proposer from its neighbour.
    let layout = ground.layout().unwrap().unwrap();
    let stations = (0..).zip(&layout.fence().stations);
    let root = *stations.min_by_key(|it| layout.rank(it.0)).unwrap().1;
    let reach_m = layout.fence().design.reach_m;
    let edge = |nth| shifted(root.place(), reach_m - 5.0, f64::from(nth));
    ground.posts = Post::numbered(Vec::from_iter((0..12).map(edge)));
    let play = |has_changes: bool| {
        let mut site = start(&ground);
        site.stop(root.id);
        let line = line(&site, "line", Frames::InTime);
        let daemon = Daemon::open(&site.folder(root.id), line, &Default::default());
        (site.stations).insert(root.id, Running::start(daemon.unwrap()));
        site.await_time();
        play_in_its_time(&mut site, 0);
        // Its disk's thread takes this lock for each announcement.
        let epochs = fs::File::open(site.file(root.id, "identity")).unwrap();
        epochs.lock().unwrap();
        for (run, is_theft) in [(1, false), (3, true)] {
            if has_changes {
                rekey(&site, 0, &announcement_of(&site, 30 - run, is_theft));
            }
            (run..run + 2).for_each(|run| play_in_its_time(&mut site, run));
        }
        play_in_its_time(&mut site, 5);
        let first_run = site.status(1).next_epoch.map(|it| it.first_run);
        assert_eq!(first_run, has_changes.then_some(27));
        epochs.unlock().unwrap();
        [4, 5].map(|run| heard(&site, run))
    };
    assert!(play(true) == play(false));
}

#[test]
fn a_rover_that_was_off_for_months_is_counted_in_its_first_run() {
    let mut site = start(&scenario());
    site.add(0, 5, "a");
    site.play_through(0);
    site.stations.clear();
    site.air = None;
    let (run, slot) = (20_000, site.timing().slots_per_run);
    Air::resume_at(&site.path("air"), quiet_mesh_core::Time::At { run, slot });
    site.start_air_over(&scenario(), Clock::Virtual);
    // A fixed station speaks unasked, so it doubts such a step for two runs.
    for id in site.roster.ids().skip(RELAY.into()) {
        let daemon = site.open(&site.folder(id)).unwrap();
        site.stations.insert(id, Running::start(daemon));
        assert!(site.control().wait_attached(&[id], LONG).unwrap());
    }
    site.play_through(run + 4);
    site.start_stations([0]);
    site.play_through(run + 5);
    assert_eq!(site.census(0, run + 5), (1, 5));
}

#[test]
fn a_fix_names_a_moved_station_at_once_unless_its_error_explains_the_move() {
    let relays_down = |site: &mut Site, run| -> Value {
        site.play_through(run);
        site.report(0, run).result.unwrap()["relays_down"].clone()
    };
    let mut site = start(&scenario());
    let home = scenario().stations[usize::from(RELAY)].place;
    let mut away = home;
    away.y_m += 20.0;
    site.control().move_stations(&[(RELAY, away)]).unwrap();
    assert_eq!(relays_down(&mut site, 0), json!([RELAY]));
    await_alarm(&site.client(RELAY), "has moved");
    site.control().move_stations(&[(RELAY, home)]).unwrap();
    assert_eq!(relays_down(&mut site, 1), json!([]));

    let mut poor_fixes = scenario();
    poor_fixes.impairments.position_error_m = 60.0;
    assert_eq!(relays_down(&mut start(&poor_fixes), 0), json!([]));
}

/// Two runs, in which these stations are so busy that their radios drop all their frames.
fn heard_with_late_frames(ids: &[StationId]) -> [Vec<String>; 2] {
    let mut site = start(&scenario());
    let line = line(&site, "line", Frames::Late);
    for &id in ids {
        site.stop(id);
        let daemon = Daemon::open(&site.folder(id), line.clone(), &Default::default());
        site.stations.insert(id, Running::start(daemon.unwrap()));
    }
    site.await_time();
    [0, 1].map(|run| {
        play_in_its_time(&mut site, run);
        heard(&site, run)
    })
}

#[test]
fn no_late_frame_of_a_free_rover_is_heard() {
    let idle = heard_with_late_frames(&[]);
    assert!(heard_with_late_frames(&[0]) == idle && heard_with_late_frames(&[0, 1, 2]) == idle);
    assert!(heard_with_late_frames(&[RELAY]) != idle, "the control");
}

#[test]
fn a_relay_that_was_only_told_of_an_epoch_passes_it_on_once_it_has_heard_another_do_so() {
    let timing = Timing::of(&roster_of(&scenario()).unwrap().class);
    let slot = (0..).find(|&it| timing.is_beacon(it)).unwrap();
    let courier =
        |text: &[u8]| Courier::new(timing.clone(), 0, 0, &[1; 32], 7, Fountain::new(7, text));
    let beacon = |courier: &mut Courier| {
        let mut frame = vec![0; timing.frame_len_at(slot)];
        (courier.frame(&Keys::new(&[2; 32], 5), slot, || true, &mut frame)).then_some(frame)
    };
    let mut told = courier(b"signed");
    told.withhold();
    for (heard, passes_on) in [(b"forged", false), (b"signed", true)] {
        told.overhear(&beacon(&mut courier(heard)).unwrap());
        assert_eq!(beacon(&mut told).is_some(), passes_on);
    }
}

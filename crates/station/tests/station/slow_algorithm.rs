//! An algorithm's time depends on the inputs, so the air must not show it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};

use quiet_mesh_client::{RunStatus, Submission};
use quiet_mesh_core::{Algorithm, Catalog, Field, Member, PhaseKind, Run, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::{FenceDuty, Post};
use quiet_mesh_station::{Daemon, Folder, install_epoch};
use quiet_mesh_testbed::roster_of;
use serde_json::{Value, json};

use crate::epochs::provision_next;
use crate::fixture::*;

#[derive(Default)]
struct Stall {
    /// The algorithm runs for as long as a test holds this.
    gate: RwLock<()>,
    has_begun: AtomicBool,
    panics: AtomicBool,
}

struct Slow(Arc<Stall>);

impl Algorithm for Slow {
    fn name(&self) -> String {
        "slow".into()
    }

    fn fields(&self) -> Vec<Field> {
        vec![Field::optional("reading", 2)]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        self.0.has_begun.store(true, Ordering::SeqCst);
        drop(self.0.gate.read());
        assert!(!self.0.panics.load(Ordering::SeqCst), "a test's algorithm");
        json!(members.len())
    }
}

/// Three stations, and what stalls the algorithm of station 0.
fn start(clock: Clock) -> (Site, Arc<Stall>) {
    let mut roster = rovers(3);
    roster.algorithms = vec!["slow".into()];
    let mut site = Site::provision(&roster);
    site.start_air(clock);
    let stalls: [Arc<Stall>; 3] = Default::default();
    for (id, stall) in (0..).zip(&stalls) {
        let catalog = Catalog::default().with(Slow(stall.clone()));
        let daemon = Daemon::open(&site.folder(id), site.address(), &catalog);
        site.stations.insert(id, Running::start(daemon.unwrap()));
    }
    site.await_time();
    (site, stalls[0].clone())
}

#[test]
fn a_station_keeps_its_schedule_while_its_algorithm_runs_for_four_runs() {
    let (mut site, stall) = start(Clock::Real);
    let held = stall.gate.write();
    site.play_through(4);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    assert_eq!(site.control().status().unwrap().counts.missed_plans, 0);
    drop(held);
    let report = site.client(0).wait_for_run(0, LONG).unwrap();
    assert!(report.outcome().is_some());

    let (mut quick, _) = start(Clock::Virtual);
    quick.play_through(4);
    assert_eq!(site.slots_heard(0..5), quick.slots_heard(0..5));
}

/// A fence with a rover parked in a listener's place, and a post beside that. It gives what stalls
/// every station's algorithm, and that rover.
fn start_fence(clock: Clock) -> (Site, Arc<Stall>, StationId) {
    let mut scenario = canyon(2);
    let parked = scenario
        .stations
        .iter()
        .position(|it| it.duty == Some(FenceDuty::Listener))
        .unwrap();
    scenario.stations[parked].role = quiet_mesh_core::Role::Rover;
    scenario.posts = Post::numbered([scenario.stations[parked].place]);
    (scenario.algorithms, scenario.class.save_ms) = (vec!["slow".into()], 200);
    scenario.class.radio.overhead_us = 500;
    scenario.fit_fence().unwrap();
    let mut site = Site::provision(&roster_of(&scenario).unwrap());
    let stall = Arc::<Stall>::default();
    let catalog = Catalog::default().with(Slow(stall.clone()));
    site.air = Some(Air::over(scenario.mesh(), &site.path("air"), clock));
    for id in site.roster.clone().ids() {
        let daemon = Daemon::open(&site.folder(id), site.address(), &catalog);
        site.stations.insert(id, Running::start(daemon.unwrap()));
    }
    site.await_time();
    (site, stall, parked as StationId)
}

/// The same, with an epoch that begins with run 1.
fn start_fence_before_an_epoch() -> (Site, Arc<Stall>, StationId) {
    let (site, stall, parked) = start_fence(Clock::Real);
    let catalog = Catalog::default().with(Slow(stall.clone()));
    let mut next = site.roster.clone();
    next.first_run = 1;
    let next = next.after(&site.roster, &Default::default()).unwrap();
    let out = site.provision_in("epoch-1", &next, 2).unwrap();
    for id in next.ids() {
        install_epoch(&site.folder(id), &Folder::of(&out, id), &catalog).unwrap();
        site.client(id).reload().unwrap();
    }
    (site, stall, parked)
}

/// Whether that listener invites in any of `runs`, while the algorithm of run 0 has not ended at any station.
/// It has then called its roll, and had its callers acknowledge.
fn invites_meanwhile(
    (mut site, stall, _): (Site, Arc<Stall>, StationId),
    mut runs: std::ops::Range<Run>,
) -> bool {
    let (mut quick, timing) = (start_fence(Clock::Virtual).0, site.timing());
    let invitations = |site: &Site, run| {
        let mut slots = site.slots_heard([run]);
        slots.retain(|&it| timing.block_at(it).unwrap().kind == PhaseKind::Invitations);
        slots
    };
    quick.play_through(0);
    let (expected, _held) = (invitations(&quick, 0), stall.gate.write());
    assert!(!expected.is_empty());
    runs.any(|run| {
        site.play_through(run);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        // The channel skips a run that has begun before the first station of a new epoch attaches.
        let was_played = site.path(&format!("air/tap/run-{run}.csv")).exists();
        was_played && invitations(&site, run) == expected
    })
}

/// The change has syncs of its own, for which the next run's first silence is too short.
#[test]
fn relays_change_epoch_between_runs_while_the_algorithm_overruns() {
    let (mut site, stall, parked) = start_fence_before_an_epoch();
    let _held = stall.gate.write();
    site.play_through(0);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    let relays = || site.roster.ids().filter(|&id| id > 1 && id != parked);
    wait_until(|| relays().all(|id| site.status(id).epoch == 1));
    assert_eq!(
        site.status(parked).epoch,
        0,
        "a rover waits for its algorithm"
    );
}

/// On a busy machine a relay may be too late for some runs.
#[test]
fn a_parked_rover_keeps_its_cell_open_while_the_algorithm_overruns() {
    assert!(invites_meanwhile(start_fence(Clock::Real), 1..30));
}

#[test]
fn it_does_so_in_an_epoch_that_it_has_yet_to_begin() {
    assert!(invites_meanwhile(start_fence_before_an_epoch(), 1..30));
}

/// The clock is held until the radios are open again, since a busy machine may take any time for that.
#[test]
fn an_epoch_s_first_run_is_on_the_air_while_the_algorithm_overruns() {
    for ends_between_runs in [true, false] {
        let (mut site, stall, parked) = start_fence_before_an_epoch();
        let held = stall.gate.write();
        site.play_through(0);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        let ids = Vec::from_iter(site.roster.ids());
        let entered = |id| site.file(id, "identity/epoch-1/used-slots");
        wait_until(|| ids.iter().all(|&id| entered(id).exists()));
        let relays = || ids.iter().filter(|&&id| id > 1 && id != parked);
        wait_until(|| {
            relays()
                .map(|&id| site.status(id))
                .all(|it| it.epoch == 1 && it.clock.is_some())
        });
        assert!(site.control().wait_attached(&ids, LONG).unwrap());
        if ends_between_runs {
            drop(held);
            wait_until(|| site.status(parked).epoch == 1 && site.status(parked).clock.is_some());
            let metrics = site.client(parked).metrics().unwrap();
            let waits = metrics.lines().rfind(|it| it.contains("protocol_stalls"));
            assert!(
                waits.unwrap().ends_with(" 0"),
                "the radio waited for the algorithm"
            );
        } else {
            ids.iter()
                .filter(|&&id| id != parked)
                .for_each(|&id| site.stop(id));
            site.play_through(1);
            let timing = site.timing();
            let is_roll_call = |&it: &u64| timing.block_at(it).unwrap().kind == PhaseKind::RollCall;
            assert!(site.slots_heard([1]).iter().any(is_roll_call));
        }
    }
}

#[test]
fn a_run_that_a_station_is_away_for_does_not_call_its_algorithm() {
    let (mut site, stall) = start(Clock::Virtual);
    site.play_through(0);
    site.client(0).wait_for_run(0, LONG).unwrap();
    stall.has_begun.store(false, Ordering::SeqCst);
    site.control().set_stopped(&[0], true).unwrap();
    site.play_through(1);
    site.control().set_stopped(&[0], false).unwrap();
    site.client(0).wait_for_run(1, LONG).unwrap();
    assert!(!stall.has_begun.load(Ordering::SeqCst));
}

#[test]
fn an_algorithm_that_never_ends_holds_up_neither_clients_nor_a_stop() {
    for clock in [Clock::Real, Clock::Virtual] {
        let (mut site, stall) = start(clock);
        site.play_through(0);
        let client = site.client(0);
        client.wait_for_run(0, LONG).unwrap();
        let _held = stall.gate.write();
        stall.has_begun.store(false, Ordering::SeqCst);
        let (run, slot) = (1, site.timing().slots_per_run);
        site.control().hold_at(Time::At { run, slot }).unwrap();
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        assert!(client.run(0).unwrap().outcome().is_some());
        assert_eq!(client.run(1).unwrap().status, RunStatus::Pending);
        assert_eq!(
            client
                .submit(&Submission::set("reading", 1))
                .unwrap()
                .first_run,
            2
        );
        site.stop(0);
    }
}

#[test]
fn a_run_that_the_algorithm_aborts_says_so() {
    let (mut site, stall) = start(Clock::Virtual);
    stall.panics.store(true, Ordering::SeqCst);
    site.play_through(0);
    let reason = site.report(0, 0).abort.unwrap().reason;
    assert_eq!(reason, quiet_mesh_core::Stall::AlgorithmFailed);
    assert_eq!(site.report(1, 0).abort, None);
}

#[test]
fn it_keeps_it_through_a_change_of_epoch_too() {
    let [(mut site, stall), (mut quick, _)] = [Clock::Real, Clock::Virtual].map(|clock| {
        let (mut site, stall) = start(clock);
        let catalog = Catalog::default().with(Slow(Arc::default()));
        let out = provision_next(&mut site, 3, 1, &[]);
        for id in 0..3 {
            install_epoch(&site.folder(id), &Folder::of(&out, id), &catalog).unwrap();
            site.client(id).reload().unwrap();
        }
        (site, stall)
    });
    let held = stall.gate.write();
    let played = |site: &Site| std::fs::read(site.path("air/fleet.json")).unwrap();
    let old_epoch = played(&site);
    site.play_through(3);
    // The change needs a sync, for which a busy disk may take any time.
    wait_until(|| played(&site) != old_epoch);
    assert!(site.control().wait_attached(&[0, 1, 2], LONG).unwrap());
    site.play_through(4);
    assert!(stall.has_begun.load(Ordering::SeqCst));
    drop(held);
    wait_until(|| {
        site.client(0)
            .status()
            .is_ok_and(|it| it.epoch == 1 && it.clock.is_some())
    });
    quick.play_through(4);
    // These runs follow each other so closely that two are planned before the epoch begins.
    assert_eq!(site.slots_heard(4..5), quick.slots_heard(4..5));
}

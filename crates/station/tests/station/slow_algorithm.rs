//! An algorithm's time depends on the inputs, so the air must not show it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};

use quiet_mesh_client::{RunStatus, Submission};
use quiet_mesh_core::{
    Algorithm, Catalog, Fence, FenceDuty, FenceRelay, Field, Member, PhaseKind, Place, Role, Run,
    Time,
};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_station::{Daemon, Folder, install_epoch};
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

/// A rover, a listener of this `role` and its spare, with what stalls the algorithm of all three.
fn start_fence(role: Role) -> (Site, Arc<Stall>, Catalog) {
    let mut roster = roster(&[Role::Rover, role, Role::Relay]);
    (roster.algorithms, roster.class.save_ms) = (vec!["slow".into()], 100);
    roster.class.radio.overhead_us = 2_000;
    let place = Place { x_m: 1.5, y_m: 0.0 };
    let relay = |(id, duty)| FenceRelay { id, place, duty };
    let fence = Fence {
        relays: Vec::from([(1, FenceDuty::Listener), (2, FenceDuty::Spare)].map(relay)),
        ..Fence::empty(100.0)
    };
    let mut site = Site::provision(&roster.fenced(fence).unwrap());
    let stall = Arc::<Stall>::default();
    let catalog = Catalog::default().with(Slow(stall.clone()));
    site.start_air(Clock::Real);
    for id in 0..3 {
        let daemon = Daemon::open(&site.folder(id), site.address(), &catalog);
        site.stations.insert(id, Running::start(daemon.unwrap()));
    }
    site.await_time();
    (site, stall, catalog)
}

/// The same, with an epoch that begins with run 1.
fn start_fence_before_an_epoch(role: Role) -> (Site, Arc<Stall>, Catalog) {
    let (site, stall, catalog) = start_fence(role);
    let mut next = site.roster.clone();
    next.first_run = 1;
    let next = next.after(&site.roster, &Default::default()).unwrap();
    let out = site.provision_in("epoch-1", &next, 2).unwrap();
    for id in 0..3 {
        install_epoch(&site.folder(id), &Folder::of(&out, id), &catalog).unwrap();
        site.client(id).reload().unwrap();
    }
    (site, stall, catalog)
}

/// Whether a post hears a spare greet in any of `runs`, while the algorithm of run 0 has not ended at
/// any station.
fn hears_a_spare_meanwhile(
    (mut site, stall, catalog): (Site, Arc<Stall>, Catalog),
    mut runs: std::ops::Range<Run>,
) -> bool {
    let fleet = site.roster.fleet(&catalog).unwrap();
    let _held = stall.gate.write();
    let timing = fleet.timing();
    let is_greeting = |&slot: &u64| {
        let block = timing.block_at(slot).unwrap();
        block.kind == PhaseKind::Parcels && block.end_slot() - slot <= 4 * timing.lap_slots
    };
    runs.any(|run| {
        site.play_to(run, timing.slots_per_run);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        // The channel skips a run that has begun before the first station of a new epoch attaches.
        let was_played = site.path(&format!("air/tap/run-{run}.csv")).exists();
        was_played && site.slots_heard([run]).iter().any(is_greeting)
    })
}

/// On a busy machine a spare may be too late for some runs.
#[test]
fn a_spare_stays_at_work_while_the_algorithm_overruns() {
    assert!(hears_a_spare_meanwhile(start_fence(Role::Relay), 1..30));
}

/// The change has syncs of its own, for which the next run's first silence is too short.
#[test]
fn relays_and_spares_change_epoch_between_runs_while_the_algorithm_overruns() {
    let (mut site, stall, catalog) = start_fence_before_an_epoch(Role::Relay);
    let _held = stall.gate.write();
    let deadline = site.roster.fleet(&catalog).unwrap().timing().slots_per_run;
    site.play_to(0, deadline);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    wait_until(|| [1, 2].iter().all(|&id| site.status(id).epoch == 1));
    assert_eq!(site.status(0).epoch, 0, "a rover waits for its algorithm");
}

#[test]
fn the_spare_of_a_parked_rover_stays_at_work_while_the_algorithm_overruns() {
    assert!(hears_a_spare_meanwhile(start_fence(Role::Rover), 1..4));
}

#[test]
fn it_stays_at_work_in_an_epoch_that_the_parked_rover_has_yet_to_begin() {
    let fence = start_fence_before_an_epoch(Role::Rover);
    assert!(hears_a_spare_meanwhile(fence, 1..30));
}

/// On a busy machine the change itself may outlast the gap between the runs, whatever the algorithm does.
#[test]
fn an_epoch_s_first_run_is_on_the_air_while_the_algorithm_overruns() {
    wait_until(|| hears_a_spare_meanwhile(start_fence_before_an_epoch(Role::Rover), 1..2));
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

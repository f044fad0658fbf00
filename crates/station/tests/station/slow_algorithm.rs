//! An algorithm's time depends on the inputs, so the air must not show it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use quiet_mesh_client::{RunStatus, Status, Submission};
use quiet_mesh_core::{Algorithm, Catalog, Field, Member, PhaseKind, Run, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_scenario::{FenceDuty, Post};
use quiet_mesh_station::{Daemon, Folder, hand_announcement, install_epoch};
use quiet_mesh_testbed::roster_of;
use serde_json::{Value, json};

use crate::epochs::provision_next;
use crate::fixture::*;
use crate::lockstep::{Frames, line, play_in_its_time};
use crate::relays::{announcement, heard};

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

fn catalog_of(stall: &Arc<Stall>) -> Catalog {
    Catalog::default().with(Slow(stall.clone()))
}

/// Three stations, and what stalls the algorithm of station 0. That one takes the virtual clock for this `clock`.
fn start(clock: Clock) -> (Site, Arc<Stall>) {
    start_on(Clock::Virtual, clock)
}

/// The same on a channel that has the clock of the `air`.
fn start_on(air: Clock, clock: Clock) -> (Site, Arc<Stall>) {
    let mut roster = rovers(3);
    roster.algorithms = vec!["slow".into()];
    let mut site = Site::provision(&roster);
    site.start_air(air);
    let mut line = (clock != air).then(|| line(&site, "line", Frames::InTime));
    let stalls: [Arc<Stall>; 3] = Default::default();
    for (id, catalog) in (0..).zip(stalls.iter().map(catalog_of)) {
        let address = line.take().unwrap_or(site.address());
        let daemon = Daemon::open(&site.folder(id), address, &catalog);
        site.stations.insert(id, Running::start(daemon.unwrap()));
    }
    site.await_time();
    (site, stalls[0].clone())
}

#[test]
fn a_station_keeps_its_schedule_while_its_algorithm_runs_for_four_runs() {
    let (mut site, stall) = start(Clock::Real);
    let held = stall.gate.write();
    (0..5).for_each(|run| play_in_its_time(&mut site, run));
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    assert_eq!(site.control().status().unwrap().counts.missed_plans, 0);
    drop(held);
    let report = site.client(0).wait_for_run(0, LONG).unwrap();
    assert!(report.outcome().is_some());

    let (mut quick, _) = start(Clock::Virtual);
    quick.play_through(4);
    assert_eq!(site.slots_heard(0..5), quick.slots_heard(0..5));
}

/// Only this clock shows a wait for the algorithm that ends by itself. A busy machine can spoil a play, and such a wait
/// would spoil every one.
#[test]
fn so_it_does_on_the_real_clock() {
    let (mut quick, _) = start(Clock::Virtual);
    quick.play_through(4);
    let keeps_it = |_| {
        let (mut site, stall) = start_on(Clock::Real, Clock::Real);
        let _held = stall.gate.write();
        site.play_through(4);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        site.control().status().unwrap().counts.missed_plans == 0
            && site.slots_heard(0..5) == quick.slots_heard(0..5)
    };
    assert!((0..20).any(keeps_it));
}

/// A fence with a rover parked in a listener's place, and a post beside each station. Its ground is rough
/// and was not sounded, so what each run measures bears on the next. The stall is every station's.
type Fenced = (Site, Arc<Stall>, StationId);

/// The rovers take either `clock` for a real one. Each daemon is `set_up` before it runs.
fn start_fence(clock: Clock, set_up: fn(&mut Daemon)) -> Fenced {
    let mut scenario = canyon(2);
    let mut stations = scenario.stations.iter();
    let parked = (stations.position(|it| it.duty == Some(FenceDuty::Listener))).unwrap();
    scenario.stations[parked].role = quiet_mesh_core::Role::Rover;
    scenario.posts = Post::numbered(scenario.stations.iter().map(|it| it.place));
    (scenario.algorithms, scenario.class.save_ms) = (vec!["slow".into()], 200);
    scenario.class.radio.overhead_us = 500;
    scenario.fit_fence().unwrap();
    let mut site = Site::provision(&roster_of(&scenario).unwrap());
    let stall = Arc::<Stall>::default();
    let catalog = catalog_of(&stall);
    scenario.impairments.shadowing = 0.1;
    site.start_air_over(&scenario, clock);
    let line = line(&site, "line", Frames::InTime);
    for id in site.roster.clone().ids() {
        let address = match clock == Clock::Virtual && scenario.rovers().contains(&id) {
            true => line.clone(),
            false => site.address(),
        };
        let mut daemon = Daemon::open(&site.folder(id), address, &catalog).unwrap();
        set_up(&mut daemon);
        site.stations.insert(id, Running::start(daemon));
    }
    site.await_time();
    (site, stall, parked as StationId)
}

/// With an epoch by hand that begins with run 1, for which every radio is opened anew.
fn start_before_an_epoch(clock: Clock) -> Fenced {
    let it = start_fence(clock, Daemon::never_time_out);
    let (site, catalog) = (&it.0, catalog_of(&it.1));
    let mut next = site.roster.clone();
    next.not_before = 1;
    let next = next.after(&site.roster, &Default::default()).unwrap();
    let out = site.provision_in("epoch-1", &next, 2).unwrap();
    for id in next.ids() {
        install_epoch(&site.folder(id), &Folder::of(&out, id), &catalog).unwrap();
        site.client(id).reload().unwrap();
    }
    it
}

/// Names the epoch that the channel plays.
fn played(site: &Site) -> Vec<u8> {
    std::fs::read(site.path("air/fleet.json")).unwrap()
}

/// How many frames the post beside station `id` has heard in this phase of `run`.
fn frames_beside(site: &Site, id: StationId, run: Run, phase: PhaseKind) -> usize {
    let timing = site.timing();
    let is_one = |line: &&String| {
        let mut cells = line.split(',').map(|it| it.parse::<u64>().unwrap());
        let block = cells.next().and_then(|slot| timing.block_at(slot));
        block.unwrap().kind == phase && cells.next() == Some(id.into())
    };
    heard(site, run)[1..].iter().filter(is_one).count()
}

/// How an epoch comes to the fleet.
#[derive(Clone, Copy, PartialEq)]
enum Epoch {
    Never,
    ByHand,
    /// Run 0 spreads it, and run 2 commits it.
    OverTheAir,
}

/// What the posts hear in six runs, of which the algorithm of run 0 outlasts three more if it `overruns`.
fn heard_in_lockstep(epoch: Epoch, overruns: bool) -> Vec<Vec<String>> {
    let (has_epoch, is_announced) = (epoch == Epoch::ByHand, epoch == Epoch::OverTheAir);
    let (mut site, stall, parked) = match has_epoch {
        true => start_before_an_epoch(Clock::Virtual),
        false => start_fence(Clock::Virtual, |_| ()),
    };
    let (old_epoch, ids) = (played(&site), Vec::from_iter(site.roster.ids()));
    if is_announced {
        let (catalog, via) = (catalog_of(&stall), ids[ids.len() - 1]);
        hand_announcement(&site.folder(via), &announcement(&site, 3), &catalog).unwrap();
        site.client(via).reload().unwrap();
    }
    let mut held = overruns.then(|| stall.gate.write());
    let play = |run: Run| {
        play_in_its_time(&mut site, run);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        // This stands for the gap between two runs, and ends whether or not the algorithm does.
        wait_until(|| (played(&site) != old_epoch) == has_epoch);
        assert!(site.control().wait_attached(&ids, LONG).unwrap());
        held.take_if(|_| run == 3);
        if held.is_none() || run > 0 {
            site.client(parked).wait_for_run(run, LONG).unwrap();
            let due = (
                has_epoch || is_announced && run > 1,
                is_announced && run == 1,
            );
            wait_until(|| {
                let it = site.status(parked);
                it.clock.is_some() && (it.epoch == 1, it.next_epoch.is_some() && run > 0) == due
            });
        }
        heard(&site, run)
    };
    let heard = (0..6).map(play).collect();
    site.stop(parked);
    play_in_its_time(&mut site, 6);
    let invitations = |run| frames_beside(&site, parked, run, PhaseKind::Invitations);
    // Three runs' measurements of this rough ground may shut its cell.
    let closed = Vec::from_iter((0..3).filter(|&run| invitations(run) <= invitations(6)));
    assert_eq!(closed, [0; 0], "the parked rover has not invited");
    heard
}

fn assert_overrun_is_not_heard(epoch: Epoch) {
    let [quick, slow] = [false, true].map(|it| heard_in_lockstep(epoch, it));
    let unlike = Vec::from_iter((0..6).filter(|&run| quick[run] != slow[run]));
    assert_eq!(unlike, [0; 0], "these runs show the overrun");
    assert!(
        quick[0] != quick[1],
        "the control: posts hear what is measured"
    );
}

#[test]
fn no_post_hears_that_a_parked_rover_s_algorithm_overruns() {
    assert_overrun_is_not_heard(Epoch::Never);
}

#[test]
fn nor_does_one_in_an_epoch_that_the_rover_has_yet_to_begin() {
    assert_overrun_is_not_heard(Epoch::ByHand);
}

#[test]
fn nor_does_one_while_a_change_spreads_and_is_committed() {
    assert_overrun_is_not_heard(Epoch::OverTheAir);
}

#[test]
fn a_parked_rover_votes_while_its_algorithm_overruns() {
    let (mut site, stall, parked) = start_fence(Clock::Virtual, |_| ());
    let (quorum, fixed) = (site.status(parked).quorum, site.roster.link());
    let relays = Vec::from_iter(fixed.voters().filter(|&it| it != parked));
    let held = stall.gate.write();
    play_in_its_time(&mut site, 0);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    relays[quorum - 1..].iter().for_each(|&id| site.stop(id));
    let writes = |site: &Site| {
        let metrics = site.client(parked).metrics().unwrap();
        metrics
            .lines()
            .rfind(|it| it.contains("writes_total"))
            .map(str::to_owned)
    };
    let timing = site.timing();
    let block_of = |kind| (0..).find(|&it| timing.block(it).kind == kind).unwrap();
    for run in 1..3 {
        std::thread::sleep(Duration::from_nanos(timing.period_ns));
        // This channel does not wait for the parked rover's saves, so it is held in the silences that are for them.
        for block in [PhaseKind::RollCall, PhaseKind::Count].map(|it| block_of(it) - 1) {
            let before = writes(&site);
            site.play_to(run, timing.block(block).first_slot);
            wait_until(|| writes(&site) != before);
            // One save may follow another.
            wait_until(|| {
                let before = writes(&site);
                std::thread::sleep(Duration::from_millis(500));
                writes(&site) == before
            });
        }
        site.play_through(run);
        assert_eq!(site.status(relays[0]).last_commit.unwrap().run, run);
    }
    drop(held);
    site.stop(parked);
    play_in_its_time(&mut site, 3);
    assert_eq!(
        site.status(relays[0]).last_commit.unwrap().run,
        2,
        "the control"
    );
}

/// The change has syncs of its own, for which the next run's first silence is too short.
#[test]
fn radios_change_epoch_between_runs_and_never_wait_for_the_algorithm() {
    let (mut site, stall, parked) = start_before_an_epoch(Clock::Real);
    let held = stall.gate.write();
    site.play_through(0);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst));
    let ids = Vec::from_iter(site.roster.ids());
    let entered = |id| site.file(id, "identity/epoch-1/used-slots");
    wait_until(|| ids.iter().all(|&id| entered(id).exists()));
    let is_in_epoch = |it: Status| it.epoch == 1 && it.clock.is_some();
    let relays = || ids.iter().filter(|&&id| id > 1 && id != parked);
    wait_until(|| relays().all(|&id| is_in_epoch(site.status(id))));
    assert!(site.control().wait_attached(&ids, LONG).unwrap());
    assert_eq!(
        site.status(parked).epoch,
        0,
        "a rover waits for its algorithm"
    );
    drop(held);
    wait_until(|| is_in_epoch(site.status(parked)));
    let metrics = site.client(parked).metrics().unwrap();
    let waits = metrics.lines().rfind(|it| it.contains("protocol_stalls"));
    assert!(
        waits.unwrap().ends_with(" 0"),
        "the radio waited for the algorithm"
    );
}

/// The gap between the runs ends with the radio's hello. Any wait for the algorithm would never end.
#[test]
fn an_epoch_s_first_run_is_on_the_air_while_the_algorithm_overruns() {
    let (mut site, stall, parked) = start_before_an_epoch(Clock::Virtual);
    let _held = stall.gate.write();
    site.stations.retain(|&id, _| id == parked);
    let old_epoch = played(&site);
    play_in_its_time(&mut site, 0);
    wait_until(|| stall.has_begun.load(Ordering::SeqCst) && played(&site) != old_epoch);
    play_in_its_time(&mut site, 1);
    assert_ne!(frames_beside(&site, parked, 1, PhaseKind::RollCall), 0);
}

/// Here the radio must also be back in time.
#[test]
fn so_it_is_on_a_running_clock() {
    let is_heard = |_| {
        let (mut site, stall, parked) = start_before_an_epoch(Clock::Real);
        let _held = stall.gate.write();
        site.stations.retain(|&id, _| id == parked);
        site.play_through(1);
        wait_until(|| stall.has_begun.load(Ordering::SeqCst));
        site.path("air/tap/run-1.csv").exists()
            && frames_beside(&site, parked, 1, PhaseKind::RollCall) > 0
    };
    assert!((0..20).any(is_heard));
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
        play_in_its_time(&mut site, 0);
        let client = site.client(0);
        client.wait_for_run(0, LONG).unwrap();
        let _held = stall.gate.write();
        stall.has_begun.store(false, Ordering::SeqCst);
        std::thread::sleep(Duration::from_nanos(site.timing().period_ns));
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
        let catalog = catalog_of(&stall);
        let out = provision_next(&mut site, 3, 1, &[]);
        for id in 0..3 {
            install_epoch(&site.folder(id), &Folder::of(&out, id), &catalog).unwrap();
            site.client(id).reload().unwrap();
        }
        (site, stall)
    });
    let held = stall.gate.write();
    let old_epoch = played(&site);
    (0..4).for_each(|run| play_in_its_time(&mut site, run));
    // The change needs a sync, for which a busy disk may take any time.
    wait_until(|| played(&site) != old_epoch);
    assert!(site.control().wait_attached(&[0, 1, 2], LONG).unwrap());
    play_in_its_time(&mut site, 4);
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

//! Reports and records in the window, from each rover's `Reporter` to base camp's `Assembler`s.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quiet_mesh_core::reports::{
    Acknowledgement, Assembler, CampKey, Condition, Form, Position, Progress, Queued, Record,
    RecordFate, RecordRefusal, Reporter,
};
use quiet_mesh_core::{Census, Event, PhaseKind, Plan, Role, Run, Slot, StationId};
use quiet_mesh_scenario::{Post, Scenario};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Power, Probe, Sim, player};
use rand::prelude::*;

use crate::announcements::noise;
use crate::fence::{canyon, relays};
use crate::roots::impair;

const KEY: [u8; 32] = [7; 32];

/// A fleet, and what its daemons and gateways do for reports.
struct Crew {
    sim: Sim,
    rovers: Vec<Rover>,
    gateways: BTreeMap<StationId, Gateway>,
    starts: u64,
}

struct Rover {
    reporter: Reporter,
    disk: (Vec<Queued>, Progress),
}

#[derive(Clone, Default)]
struct Gateway {
    assemblers: BTreeMap<StationId, Assembler>,
    records: BTreeMap<StationId, Vec<Record>>,
    conditions: BTreeMap<StationId, Condition>,
    gaps: usize,
}

fn condition(id: StationId) -> Condition {
    let (lat, lon) = (f64::from(id) / 16.0, -112.25);
    Condition {
        position: (id > 0).then_some(Position::Degrees { lat, lon }),
        battery: (id > 0).then_some((id % 101) as u8),
        ..Condition::default()
    }
}

impl Crew {
    fn new(scenario: &Scenario, bytes: usize, camps: &[StationId]) -> Crew {
        let mut scenario = scenario.clone();
        scenario.class.reports = bytes;
        let rover = |id| Rover {
            reporter: Reporter::new(
                id,
                *blake3::hash(&id.to_le_bytes()).as_bytes(),
                vec![],
                Progress::default(),
            ),
            disk: Default::default(),
        };
        Crew {
            sim: Sim::new(&player::setup(&scenario, Arc::new(Census), 1).unwrap()),
            rovers: scenario.rovers().into_iter().map(rover).collect(),
            gateways: camps.iter().map(|&id| (id, Gateway::default())).collect(),
            starts: 0,
        }
    }

    fn submit(&mut self, id: StationId, key: &str, data: Vec<u8>) -> Result<(), RecordRefusal> {
        let (rover, run) = (&mut self.rovers[usize::from(id)], self.sim.next_block().0);
        if let Some(queued) = rover.reporter.admit(key.into(), data, run)? {
            rover.disk.0.push(queued.clone());
            rover.reporter.add(queued);
        }
        Ok(())
    }

    fn fate(&self, id: StationId, key: &str) -> RecordFate {
        self.rovers[usize::from(id)].reporter.fate(key).0
    }

    fn restart(&mut self, id: StationId) {
        self.starts += 1;
        let (rover, seed) = (
            &mut self.rovers[usize::from(id)],
            blake3::hash(&self.starts.to_le_bytes()),
        );
        rover.reporter = Reporter::new(id, seed.into(), rover.disk.0.clone(), rover.disk.1);
        self.sim.restart(id).unwrap();
    }

    fn play(&mut self, probe: &mut impl Probe) {
        let (fleet, key) = (self.sim.fleet().clone(), CampKey::from_bytes(&KEY).unwrap());
        for (id, rover) in (0..).zip(&mut self.rovers) {
            rover.reporter.key = key.key_of(id);
            rover.reporter.is_camp = self.gateways.contains_key(&id);
            let offer = rover.reporter.offer(&fleet, &key.public(), condition(id));
            self.sim[id].node.offer_report(offer.unwrap());
        }
        self.sim.play_run(probe);
        for (id, event) in self.sim.take_events() {
            let Event::Window(heard) = event else {
                continue;
            };
            let Rover { reporter, disk } = &mut self.rovers[usize::from(id)];
            let dropped = reporter.hear(&fleet, &heard);
            disk.0.retain(|it| !dropped.contains(&it.record.place));
            disk.1 = reporter.progress();
            if let Some(gateway) = self.gateways.get_mut(&id) {
                reporter.acknowledge(gateway.take(
                    (&key, id),
                    Form::of(&fleet, heard.run, true),
                    &heard.reports,
                ));
            }
        }
    }

    /// The keys of a rover's records at a gateway.
    fn keys(&self, camp: StationId, id: StationId) -> Vec<&str> {
        let records = self.gateways[&camp].records.get(&id).into_iter().flatten();
        records.map(|it| &*it.key).collect()
    }

    #[track_caller]
    fn play_until(&mut self, runs: Run, is_done: impl Fn(&Crew) -> bool) {
        let mut runs = 0..runs;
        while !is_done(self) {
            runs.next().expect("it takes no more runs");
            self.play(&mut ());
        }
    }
}

impl Gateway {
    fn take(
        &mut self,
        (key, id): (&CampKey, StationId),
        form: Form,
        reports: &[Vec<u8>],
    ) -> Acknowledgement {
        let run = form.run;
        let answers = reports.iter().map(|sealed| {
            let report = key.open(sealed, &form).unwrap();
            let taken = self
                .assemblers
                .entry(report.station)
                .or_default()
                .take(&report);
            let records = self.records.entry(report.station).or_default();
            for record in taken.records {
                if records.iter().all(|it| it.id() != record.id()) {
                    records.push(record);
                }
            }
            self.conditions.insert(report.station, report.condition);
            self.gaps += usize::from(taken.has_gap);
            taken.answer
        });
        // Each is backed up at once, so that rovers keep the least.
        Acknowledgement::new((key, id), (form.clone(), run as u32), Some(run), answers)
    }
}

#[test]
fn a_restart_of_base_camp_s_rover_holds_up_no_record() {
    let mut crew = Crew::new(&canyon(8, 1_000.0, 1), 128, &[0]);
    (0..3).for_each(|_| crew.play(&mut ()));
    crew.restart(0);
    for key in ["a", "b", "c"] {
        crew.submit(3, key, vec![1]).unwrap();
        crew.play_until(3, |it| it.fate(3, key) == RecordFate::Delivered);
    }
}

#[test]
fn a_position_takes_one_run_and_a_short_record_is_delivered_in_two() {
    // The last rover is parked.
    let mut scenario = canyon(29, 3_000.0, 1);
    scenario.stations[29].role = Role::Rover;
    scenario.fit_fence().unwrap();
    for (bytes, camp) in [(16, 0), (128, 29), (3_800, 0)] {
        let mut crew = Crew::new(&scenario, bytes, &[camp]);
        (0..30).for_each(|id| crew.submit(id, "k", vec![id as u8; 5]).unwrap());
        crew.play(&mut ());
        for id in 0..30 {
            let waiting = Condition {
                waiting: 1,
                ..condition(id)
            };
            assert_eq!(
                crew.gateways[&camp].conditions.get(&id),
                Some(&waiting),
                "{bytes}"
            );
            assert_eq!(crew.fate(id, "k"), RecordFate::Waiting);
        }
        crew.play_until(2, |it| {
            (0..30).all(|id| it.fate(id, "k") == RecordFate::Delivered)
        });
        assert!((0..30).all(|id| crew.gateways[&camp].records[&id][0].data == [id as u8; 5]));
        assert_eq!(crew.sim[0].decision(0).unwrap().result["count"], 30);
    }
}

/// The share of their room that rovers deliver, with a fresh 5% of the stations down and a tenth of frames lost.
fn share_of_room(scenario: &Scenario, runs: usize) -> f64 {
    let (mut crew, rng) = (
        Crew::new(scenario, 128, &[0]),
        &mut SmallRng::seed_from_u64(1),
    );
    let (rovers, stations) = (crew.rovers.len() as StationId, scenario.stations.len());
    impair(&mut crew.sim, scenario, |_, _| 0.1);
    for id in 0..rovers {
        (0..runs / 3).for_each(|nth| {
            crew.submit(id, &format!("s-{nth}"), noise(nth as u16, 500))
                .unwrap()
        });
    }
    // The bytes and the runs up to each rover's latest batch, since the last is only begun.
    let (mut done, mut up) = (vec![(0, 0); rovers.into()], vec![0; rovers.into()]);
    for _ in 0..runs {
        let down = (1..stations as StationId).choose_multiple(rng, stations / 20);
        down.iter().for_each(|&id| crew.sim.crash(id));
        crew.play(&mut ());
        for (id, (done, up)) in (0..).zip(done.iter_mut().zip(&mut up)) {
            *up += usize::from(crew.sim.power(id) == Power::Up);
            let bytes = 500 * crew.keys(0, id).len();
            *done = if bytes > done.0 { (bytes, *up) } else { *done };
        }
        for id in down {
            match id < rovers {
                true => crew.restart(id),
                false => crew.sim.restart(id).unwrap(),
            }
        }
    }
    assert!(done.iter().all(|it| it.0 > 0));
    let [bytes, runs] = [
        done.iter().map(|it| it.0).sum::<usize>(),
        done.iter().map(|it| it.1).sum(),
    ];
    bytes as f64 / (128 * runs) as f64
}

#[test]
fn rovers_that_always_have_data_deliver_most_of_their_room() {
    let share = share_of_room(&canyon(40, 3_000.0, 1), 90);
    assert!(share > 0.85, "{share}");
}

#[test]
#[ignore = "a measurement, which takes 20 minutes"]
fn the_main_job_delivers_80_percent_of_its_room() {
    for camp in [1, 40] {
        let share = share_of_room(&canyon(800, 30_000.0, camp), 90);
        println!("camps of {camp}: {share:.3} of their room");
        assert!(share > 0.8);
    }
}

/// Each of two gateways is lost, and restored from older and empty copies. Rovers lose their disks, or get older ones.
#[test]
fn records_arrive_whole_in_order_and_once_through_faults_at_both_ends() {
    let scenario = canyon(10, 1_500.0, 1);
    let (mut crew, rng) = (
        Crew::new(&scenario, 512, &[8, 9]),
        &mut SmallRng::seed_from_u64(2),
    );
    impair(&mut crew.sim, &scenario, |_, _| 0.1);
    let (mut sent, mut backups) = (vec![Vec::new(); 8], vec![Gateway::default()]);
    let (mut images, mut ever) = (vec![Default::default(); 8], BTreeSet::new());
    for run in 0..260 {
        let (id, camp) = (rng.random_range(0..8), rng.random_range(8..10));
        let nth = usize::from(id);
        match rng.random_range(0..20) {
            _ if run >= 120 => _ = crew.gateways.entry(camp).or_default(),
            0 => backups.extend(crew.gateways.remove(&camp)),
            1 | 2 => {
                _ = crew
                    .gateways
                    .insert(camp, backups.choose(rng).unwrap().clone())
            }
            3 => backups.extend(crew.gateways.get(&camp).cloned()),
            4 => images[nth] = crew.rovers[nth].disk.clone(),
            fault @ 5..=8 => {
                crew.rovers[nth].disk = match fault {
                    5 => Default::default(),
                    6 => images[nth].clone(),
                    _ => crew.rovers[nth].disk.clone(),
                };
                crew.restart(id);
            }
            9 => crew.sim.crash(id),
            _ => sent[nth].push((
                format!("r{run}"),
                noise(run, [0, 90, 700, 4_000][run as usize % 4]),
            )),
        }
        if run % 10 == 9 && crew.sim.power(id) == Power::Down || run == 120 {
            (0..8).for_each(|id| crew.restart(id));
        }
        // A sender hands in again whatever its rover does not know.
        for (id, sent) in (0..).zip(&sent) {
            for (key, data) in sent {
                crew.submit(id, key, data.clone()).unwrap();
            }
        }
        crew.play(&mut ());
        for (id, sent) in (0..).zip(&sent) {
            for gateway in crew.gateways.values() {
                let records = gateway.records.get(&id).into_iter().flatten();
                let records = Vec::from_iter(records.map(|it| (it.key.clone(), it.data.clone())));
                assert!(sent.starts_with(&records), "rover {id} in run {run}");
                ever.extend(records.into_iter().map(|it| it.0));
            }
            let is_told = |it: &&(String, _)| crew.fate(id, &it.0) == RecordFate::Delivered;
            assert!(sent.iter().filter(is_told).all(|it| ever.contains(&it.0)));
        }
    }
    for (id, sent) in (0..).zip(&sent) {
        let keys = Vec::from_iter(sent.iter().map(|it| &*it.0));
        assert_eq!([crew.keys(8, id), crew.keys(9, id)], [keys.clone(), keys]);
        assert!(
            sent.iter()
                .all(|it| crew.fate(id, &it.0) == RecordFate::Delivered)
        );
    }
}

#[test]
fn a_full_queue_refuses_and_a_gateway_is_told_of_what_the_rover_no_longer_keeps() {
    let mut crew = Crew::new(&canyon(3, 600.0, 1), 3_800, &[0]);
    let submit = |crew: &mut Crew, nth, len| crew.submit(1, &format!("{nth}"), noise(nth, len));
    assert_eq!(submit(&mut crew, 0, 65_537), Err(RecordRefusal::TooLong));
    (0..16).for_each(|nth| submit(&mut crew, nth, 65_536).unwrap());
    assert_eq!(submit(&mut crew, 16, 1), Err(RecordRefusal::Full(16)));
    assert_eq!(submit(&mut crew, 15, 1), Err(RecordRefusal::KeyReused));
    submit(&mut crew, 15, 65_536).unwrap();
    crew.play_until(120, |it| it.fate(1, "5") == RecordFate::Delivered);
    crew.play_until(4, |it| it.fate(1, "1") == RecordFate::Unknown);
    assert_eq!(
        (crew.fate(1, "1"), crew.gateways[&0].gaps),
        (RecordFate::Unknown, 0)
    );
    submit(&mut crew, 16, 1).unwrap();
    crew.gateways.insert(0, Gateway::default());
    crew.play_until(50, |it| !it.keys(0, 1).is_empty());
    assert_eq!((crew.keys(0, 1)[0], crew.gateways[&0].gaps), ("2", 1));
}

#[test]
fn a_rover_that_restarts_between_all_runs_loses_no_time() {
    let mut crew = Crew::new(&canyon(3, 600.0, 1), 128, &[0]);
    crew.submit(1, "k", noise(1, 600)).unwrap();
    for _ in 0..6 {
        crew.play(&mut ());
        crew.restart(1);
    }
    assert_eq!(crew.fate(1, "k"), RecordFate::Delivered);
}

#[test]
fn each_gateway_gets_the_records_of_the_other_s_rover_and_one_that_is_lost_holds_up_none() {
    let mut crew = Crew::new(&canyon(3, 600.0, 1), 128, &[0, 1]);
    for nth in 0..20 {
        (0..2).for_each(|id| crew.submit(id, &format!("{nth}"), noise(nth, 100)).unwrap());
        crew.play(&mut ());
    }
    crew.play_until(90, |it| it.keys(0, 1).len() + it.keys(1, 0).len() == 40);
    crew.gateways.remove(&1);
    for key in ["a", "b"] {
        crew.submit(0, key, vec![]).unwrap();
        crew.play_until(20, |it| it.fate(0, key) == RecordFate::Delivered);
    }
}

#[test]
fn reports_need_a_path_and_no_quorum() {
    let scenario = canyon(40, 12_000.0, 1);
    let west = scenario.west_to_east(Role::Rover);
    let (mut crew, relays) = (Crew::new(&scenario, 64, &[west[3]]), relays(&scenario));
    relays[relays.len() / 3..]
        .iter()
        .for_each(|&id| crew.sim.crash(id));
    crew.submit(west[0], "k", vec![1; 100]).unwrap();
    crew.play_until(5, |it| it.fate(west[0], "k") == RecordFate::Delivered);
    assert!(crew.sim[west[0]].decision(0).is_none());
}

/// What the posts hear, what the relays do, and what those hear of the rovers.
#[derive(Default)]
struct Tap {
    posts: Vec<(Run, Slot, u16, usize)>,
    plans: Vec<Plan>,
    cells: Vec<(Run, Slot, StationId, usize)>,
    /// The bits that were set, and all.
    bits: [usize; 2],
    /// The controls: rovers with no data, and relays beyond base camp, which save their frames in the window.
    thrifty: Vec<StationId>,
    window: Slot,
}

impl Probe for Tap {
    fn plans(&mut self, block: Block<'_>) {
        for &id in self
            .thrifty
            .iter()
            .filter(|_| block.first_slot >= self.window)
        {
            let kind = [PhaseKind::Contest, PhaseKind::Exchange][usize::from(id >= 40)];
            (block.layout.kind == kind).then(|| block.plans[usize::from(id)].clear());
        }
        self.plans.extend_from_slice(&block.plans[40..]);
    }

    fn frame(&mut self, run: Run, it: Reception<'_>, frame: &mut [u8]) {
        let (slot, len) = (it.slot, frame.len());
        (self.posts).extend(it.posts.iter().map(|&post| (run, slot, post, len)));
        (self.cells).extend((it.speaker < 40).then_some((run, slot, it.speaker, len)));
        self.bits[0] += frame.iter().map(|it| it.count_ones()).sum::<u32>() as usize;
        self.bits[1] += 8 * len;
    }
}

#[test]
fn twins_sound_alike_whoever_is_on_or_has_data_and_wherever_base_camp_is() {
    let mut scenario = canyon(40, 3_000.0, 1);
    scenario.posts = Post::numbered(scenario.stations.iter().map(|it| it.place));
    let play = |step: StationId, busy: StationId, camps: &[StationId], thrifty: &[StationId]| {
        let (mut crew, mut tap) = (Crew::new(&scenario, 128, camps), Tap::default());
        impair(&mut crew.sim, &scenario, |_, _| 0.1);
        tap.thrifty = thrifty.to_vec();
        tap.window = crew.sim.fleet().timing().window().unwrap().start;
        ((0..40).filter(|id| id % step > 0)).for_each(|id| crew.sim.crash(id));
        (0..busy).for_each(|id| crew.submit(id, "k", noise(1, 60 * id as usize)).unwrap());
        (0..4).for_each(|_| crew.play(&mut tap));
        assert!((tap.bits[0] as f64 / tap.bits[1] as f64 - 0.5).abs() < 1e-3);
        assert!(busy == 0 || crew.fate(0, "k") == RecordFate::Delivered);
        tap
    };
    let idle = play(1, 0, &[], &[]);
    for (step, busy, camps) in [(1, 40, &[0][..]), (1, 3, &[39, 20]), (13, 40, &[13])] {
        let twin = play(step, busy, camps, &[]);
        assert!(twin.posts == idle.posts && twin.plans == idle.plans);
        assert!(step > 1 || twin.cells == idle.cells, "a stolen relay");
    }
    assert!(play(1, 3, &[0], &[3, 4]).cells != idle.cells);
    assert!(play(1, 3, &[0], &relays(&scenario)[25..]).posts != idle.posts);
}

/// Loses every frame of the first exchange.
struct LostExchange;

impl Probe for LostExchange {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.kind == PhaseKind::Exchange && !block.layout.is_retry {
            block.plans.iter_mut().for_each(|it| it.speak.clear());
        }
    }
}

#[test]
fn a_window_whose_exchange_fails_is_retried() {
    let reports = [true, false].map(|retries_window| {
        let mut scenario = canyon(12, 6_000.0, 1);
        scenario.class.reports = 128;
        scenario.class.state();
        let choices = scenario.class.stated.as_mut().unwrap().choices.as_mut();
        choices.unwrap().fence.as_mut().unwrap().retries_window &= retries_window;
        let mut crew = Crew::new(&scenario, 128, &[0]);
        crew.play(&mut LostExchange);
        crew.gateways[&0].conditions.len()
    });
    assert!(reports[0] == 12 && reports[1] <= 1, "{reports:?}");
}

/// The listeners of a stretch of 1,500 m, this `share` of the way from west to east.
fn flooded(scenario: &Scenario, share: f64) -> Vec<StationId> {
    let (mut listeners, place) = (relays(scenario), |id| {
        scenario.stations[usize::from(id)].place
    });
    listeners.retain(|&id| scenario.stations[usize::from(id)].colour.is_some());
    let middle = place(listeners[(share * listeners.len() as f64) as usize]);
    listeners.retain(|&id| place(id).distance(middle) < 750.0);
    listeners
}

/// All rovers but one stand on the first third of the ground, so their rows must cross all the rest.
#[test]
fn base_camp_reads_every_report_at_either_end_and_past_a_flood() {
    let mut scenario = canyon(301, 18_000.0, 1);
    let in_line = scenario.west_to_east(Role::Rover);
    for (nth, &id) in in_line[..300].iter().enumerate() {
        let place = scenario.stations[usize::from(in_line[nth % 100])].place;
        scenario.stations[usize::from(id)].place = place;
    }
    let ends = [in_line[0], in_line[300]];
    for flood in [None, Some(0.5), Some(0.7)] {
        let mut crew = Crew::new(&scenario, 128, &ends);
        impair(&mut crew.sim, &scenario, |_, _| 0.1);
        let down = flood.map_or(Vec::new(), |it| flooded(&scenario, it));
        down.iter().for_each(|&id| crew.sim.crash(id));
        crew.play(&mut ());
        let read = ends.map(|it| crew.gateways[&it].conditions.len());
        assert_eq!(read, [301; 2], "{flood:?}");
    }
}

/// Which relays transmit in the window's retry, and when.
#[derive(Default)]
struct Retried(Vec<Plan>);

impl Probe for Retried {
    fn plans(&mut self, block: Block<'_>) {
        if block.layout.kind == PhaseKind::Exchange && block.layout.is_retry {
            let relays = block.plans.iter().zip(block.in_fence).filter(|it| *it.1);
            self.0.extend(relays.map(|it| it.0.clone()));
        }
    }
}

#[test]
fn poor_links_bring_the_window_s_retry_whoever_is_on() {
    let scenario = canyon(300, 9_000.0, 1);
    let play = |loss: f64, on: StationId| {
        let (mut crew, mut retried) = (Crew::new(&scenario, 128, &[0]), Retried::default());
        impair(&mut crew.sim, &scenario, |a, b| {
            if a.min(b) < 300 { 0.0 } else { loss }
        });
        (on..300).for_each(|id| crew.sim.crash(id));
        crew.play(&mut retried);
        retried.0
    };
    for (loss, is_retried) in [(0.1, false), (0.5, true)] {
        let all = play(loss, 300);
        assert_eq!(all.iter().any(|it| !it.speak.is_empty()), is_retried);
        assert!(all == play(loss, 1));
    }
}

#[test]
fn a_rover_s_report_outlasts_a_changeover() {
    let mut crew = Crew::new(&canyon(4, 1_000.0, 1), 128, &[0]);
    crew.play(&mut ());
    crate::changeovers::change_over(&mut crew.sim, Arc::new(Census));
    crew.sim.play_run(&mut ());
    let windows = crew.sim.take_events().into_iter();
    assert_eq!(
        windows
            .filter(|it| matches!(it.1, Event::Window(_)))
            .count(),
        4
    );
}

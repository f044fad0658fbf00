//! The runs that are played from the schedule alone, against the simulator's taps.

use std::collections::BTreeSet;

use quiet_mesh_core::{FULL_RANGE, ScheduleKind, StationId};
use quiet_mesh_scenario::generate::{CanyonRecipe, fenced_canyon};
use quiet_mesh_scenario::{Impairments, Move, Scenario};
use quiet_mesh_sim::player::rehearse;
use quiet_mesh_sim::{Block, Probe};

use super::*;
use crate::features::{Counts, PARTS};
use crate::world::{Conditions, Deployment, Voice};

const KEYS: u64 = 40;
/// Luck alone takes none of a few hundred counts this many deviations apart.
const LUCK: f64 = 4.5;

fn canyon(schedule: ScheduleKind) -> Scenario {
    let recipe = CanyonRecipe {
        winding: true,
        ..CanyonRecipe::new(48)
    };
    let mut scenario = recipe.generate(1).unwrap().scenario;
    scenario.class.schedule = schedule;
    scenario
}

fn subject(scenario: &Scenario, settings: &[&str], seed: u64) -> Subject {
    let conditions = Conditions::parse(settings).unwrap();
    Subject::new(scenario.clone(), conditions, seed, 0).unwrap()
}

/// The most deviations by which any count differs, over some keys, when the schedule alone is
/// played with `flaw`.
fn largest_difference(scenario: &Scenario, flaw: &[&str]) -> f64 {
    let usual = subject(scenario, &[], 0);
    let places = [Deployment::Random, Deployment::Rims, Deployment::Far];
    let places = places.map(|it| it.places(&[&usual], 6, None, 1)).concat();
    let totals = |settings: &[&str]| {
        let settings = [&["drift=50", "down=10"], settings].concat();
        let play = |seed| {
            let subject = subject(scenario, &settings, seed);
            let posts = [Posts::new(places.clone(), &subject)];
            let heard = Recorder::default().record(&[(&subject, &posts)], 0..1);
            let Counts { all, linked, .. } = &heard.unwrap()[0][0].counts;
            let total = |parts: &[u32; PARTS]| f64::from(parts.iter().sum::<u32>());
            Vec::from_iter(all.iter().chain(linked).map(total))
        };
        let add = |a: Vec<f64>, b: Vec<f64>| zip(a, b).map(|(a, b)| a + b).collect();
        let keys = (0..KEYS).into_par_iter();
        keys.map(play).reduce_with(add).unwrap()
    };
    let (simulated, scheduled) = (totals(&["protocol=on"]), totals(flaw));
    assert!(simulated.iter().filter(|&&count| count > 1000.0).count() > 40);
    let deviations = zip(simulated, scheduled).map(|(a, b)| (a - b).abs() / (a + b + 1.0).sqrt());
    deviations.fold(0.0, f64::max)
}

#[test]
fn every_schedule_is_heard_as_in_the_simulator() {
    use ScheduleKind::{Aloha, Apertures, OneSpeaker};
    for schedule in [Apertures, OneSpeaker, Aloha] {
        let difference = largest_difference(&canyon(schedule), &[]);
        assert!(difference < LUCK, "{schedule:?}: {difference}");
    }
}

#[test]
fn so_is_a_poor_radio() {
    let mut scenario = canyon(ScheduleKind::Apertures);
    scenario.impairments = Impairments {
        power_step_db: 1.0,
        position_error_m: 3.0,
        shadowing: 0.15,
        ..Impairments::default()
    };
    scenario.cover_backoff = 0.7;
    let difference = largest_difference(&scenario, &[]);
    assert!(difference < LUCK, "{difference}");
}

#[test]
fn so_is_a_channel_in_which_powers_add() {
    for schedule in [ScheduleKind::OneSpeaker, ScheduleKind::Aloha] {
        let mut scenario = canyon(schedule);
        let control = largest_difference(&scenario, &["receiver=capture"]);
        scenario.impairments.channel = quiet_mesh_scenario::Channel::Sinr;
        let difference = largest_difference(&scenario, &[]);
        assert!(difference < LUCK, "{difference}");
        assert!(control > 2.0 * LUCK, "{control}");
    }
}

#[test]
fn a_reach_that_is_wrong_by_two_percent_would_show() {
    let difference = largest_difference(&canyon(ScheduleKind::Apertures), &["reach=1.02"]);
    assert!(difference > 2.0 * LUCK, "{difference}");
}

/// A station, a half of a colour's slots, a range, and whether it sends frames or noise.
type Transmission = (StationId, usize, u16, bool);

/// Collects all that a simulated fleet sends in the cells of so many halves.
struct InCells(usize, BTreeSet<Transmission>);

impl Probe for InCells {
    fn plans(&mut self, block: Block<'_>) {
        let (kind, slots) = (block.layout.kind, block.layout.slots as usize);
        for (id, plan) in (0..).zip(&*block.plans).filter(|_| kind.opens_cells()) {
            for slot in (0..slots).filter(|&it| controls::transmits(plan, it as u32)) {
                let range = plan.ranges.get(slot).copied().unwrap_or(FULL_RANGE);
                let is_frame = plan.speak.contains(&(slot as u32));
                self.1.insert((id, slot % self.0, range, is_frame));
            }
        }
    }
}

/// In a sound cell no post's count depends on the rovers, and any model of them would pass. So this
/// compares who transmits, and how far.
#[test]
fn cells_have_the_simulator_s_covers_and_calls_and_all_its_rovers() {
    let mut scenario = fenced_canyon(200, 7_500.0, 1);
    move_a_listener(&mut scenario, 2);
    let subject = |settings: [&str; 2]| subject(&scenario, &settings, 1);
    let modelled = |subject: &Subject, run| {
        let trial = subject.trial(run);
        let mut played = CellRun::new(subject, &trial.faults, run);
        played.play(&trial.mesh, &|_, _| true);
        // Luck decides in which of its cell's halves a rover speaks.
        let pairs = played.voices().flat_map(|it| {
            let is_alike = |other: &&Voice| match played.is_rover(it) {
                true => other.cell == it.cell && other.is_frame,
                false => std::ptr::eq(it, *other),
            };
            let halves = Vec::from_iter(played.voices().filter(is_alike).map(|it| it.half));
            (halves.into_iter()).map(|half| (it.station, half, it.range, it.is_frame))
        });
        BTreeSet::from_iter(pairs)
    };
    let colours = usize::from(scenario.fence().unwrap().colours());
    let is_fixed = |it: &&Transmission| scenario.stations[usize::from(it.0)].is_in_fence();
    let fixed =
        |all: &BTreeSet<Transmission>| BTreeSet::from_iter(all.iter().filter(is_fixed).copied());
    let rover_schedulers = |all: &BTreeSet<Transmission>| {
        let rover_schedulers = all.iter().filter(|it| !is_fixed(it));
        BTreeSet::from_iter(rover_schedulers.map(|it| (it.0, it.1 % colours, it.2)))
    };
    let cases = [
        ["failing=whole", "down=10"],
        ["failing=blobs", "down=10"],
        ["failing=blobs", "sudden=off"],
    ];
    for (run, settings) in (0..).zip(cases) {
        let sound = subject(settings);
        let (scenario, setup) = protocol::staged(&sound, &[], run, &Catalog::default()).unwrap();
        let mut simulated = InCells(sound.cells().halves(), BTreeSet::new());
        rehearse(scenario, setup, &mut simulated).unwrap();
        let (simulated, model) = (simulated.1, modelled(&sound, run));
        let unlike = &fixed(&simulated) ^ &fixed(&model);
        assert_eq!(unlike, BTreeSet::new(), "{settings:?}");
        let (real, most) = (rover_schedulers(&simulated), rover_schedulers(&model));
        assert_eq!(&real - &most, BTreeSet::new(), "{settings:?}");
        let (real, most) = (real.len(), most.len());
        assert!(real > 200 && 4 * real > 3 * most, "{real} of {most}");
        let flawed = modelled(&subject([settings[0], "control=short-covers"]), run);
        assert_ne!(fixed(&simulated), fixed(&flawed));
    }
}

/// Moves the middle one by 100 m, from `run` on.
fn move_a_listener(scenario: &mut Scenario, run: Run) -> StationId {
    let mut listeners = scenario.fence().unwrap().stations;
    listeners.retain(|it| it.colour.is_some());
    let middle = listeners[listeners.len() / 2];
    let (station, mut place) = (middle.id, middle.place());
    place.x_m += 100.0;
    scenario.moves = vec![Move::new(run, station, place)];
    station
}

#[test]
fn a_listener_that_is_moved_comes_to_keep_its_cell_shut_and_drift_shuts_few() {
    let mut scenario = fenced_canyon(200, 7_500.0, 1);
    let open = |scenario: &Scenario, settings: &[&str], run| {
        let subject = subject(scenario, settings, 1);
        let mut played = CellRun::new(&subject, &[], run);
        played.play(&subject.trial(run).mesh, &|_, _| true);
        let rover_schedulers = played.voices().filter(|it| played.is_rover(it));
        let stations = &subject.cells().layout.fence().stations;
        BTreeSet::from_iter(
            rover_schedulers.filter_map(|it| Some(stations[usize::from(it.cell?)].id)),
        )
    };
    let usual = open(&scenario, &[], 0);
    let shut = &usual - &open(&scenario, &["swing=1"], 72);
    assert!(10 * shut.len() < usual.len(), "{shut:?}");
    scenario.runs = 40;
    let moved = move_a_listener(&mut scenario, 10);
    let is_open = [9, 10, 39].map(|run| open(&scenario, &[], run).contains(&moved));
    assert_eq!(is_open, [true, false, false]);
}

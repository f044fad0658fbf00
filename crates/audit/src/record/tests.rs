//! The runs that are played from the schedule alone, against the simulator's taps.

use itertools::iproduct;
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{FenceLayout, Impairments, Scenario};

use super::*;
use crate::features::{Counts, PARTS};
use crate::world::{Conditions, Deployment, MAX_POSTS};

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

/// The most deviations by which any count differs, over some keys, when the schedule alone is
/// played with `flaw`.
fn largest_difference(scenario: &Scenario, flaw: &[&str]) -> f64 {
    let subject = Subject::new(scenario.clone(), Conditions::default(), 0, 0).unwrap();
    let places = [Deployment::Random, Deployment::Rims, Deployment::Far];
    let places = places.map(|it| it.places(&[&subject], 6, None, 1)).concat();
    let totals = |settings: &[&str]| {
        let conditions = Conditions::parse(&[&["drift=50", "down=10"], settings].concat()).unwrap();
        let play = |seed| {
            let subject = Subject::new(scenario.clone(), conditions.clone(), seed, 0).unwrap();
            let Counts { all, linked, .. } = &record(&subject, &places, 1)[0].counts;
            let total = |parts: &[u32; PARTS]| f64::from(parts.iter().sum::<u32>());
            Vec::from_iter(all.iter().chain(linked).map(total))
        };
        let add = |a: Vec<f64>, b: Vec<f64>| zip(a, b).map(|(a, b)| a + b).collect();
        let keys = (0..KEYS).into_par_iter();
        keys.map(play).reduce_with(add).unwrap()
    };
    let (simulated, scheduled) = (totals(&["protocol=on"]), totals(flaw));
    assert!(simulated.iter().filter(|&&count| count > 1000.0).count() > 40);
    deviations(&simulated, &scheduled)
}

/// The most by which any two counts differ.
fn deviations(a: &[f64], b: &[f64]) -> f64 {
    let deviations = zip(a, b).map(|(a, b)| (a - b).abs() / (a + b + 1.0).sqrt());
    deviations.fold(0.0, f64::max)
}

fn record(subject: &Subject, places: &[Place], runs: usize) -> Vec<Heard> {
    let posts = [Posts::new(places.to_vec(), subject)];
    let heard = Recorder::default().record(&[(subject, &posts)], 0..runs);
    heard.unwrap().remove(0)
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
fn a_reach_that_is_wrong_by_two_percent_would_show() {
    let difference = largest_difference(&canyon(ScheduleKind::Apertures), &["reach=1.02"]);
    assert!(difference > 2.0 * LUCK, "{difference}");
}

/// In a sound cell no count depends on what rovers do, and any model of them would pass. So they
/// speak too quietly here, and the frames that corners then miss must agree too.
#[test]
fn the_cells_of_800_rovers_are_heard_as_in_the_simulator() {
    let mut scenario = CanyonRecipe::new(800).generate(1).unwrap().scenario;
    scenario.lay_fence(FenceLayout::Sides).unwrap();
    scenario.staff_spares().unwrap();
    let subject = |settings: &[&str]| {
        let both = ["script=off", "ideal=on", "control=too-quiet"];
        let conditions = Conditions::parse(&[&both, settings].concat()).unwrap();
        Subject::new(scenario.clone(), conditions, 1, 0).unwrap()
    };
    let places = Deployment::Corners.places(&[&subject(&[])], MAX_POSTS, None, 1);
    // The frames at each post in each part, and for each part those that corners miss.
    let totals = |settings: &[&str], at_once: usize| {
        let (subject, mut frames, mut missed) = (subject(settings), Vec::new(), vec![0.0; PARTS]);
        for places in places.chunks(at_once) {
            let (heard, groups) = (record(&subject, places, 6), groups(&[places], &subject));
            let total = |group: usize, part: usize| {
                let counts = heard.iter().map(|run| run.counts.all[group][part]);
                f64::from(counts.sum::<u32>())
            };
            for (post, part) in iproduct!(0..places.len(), 0..PARTS) {
                frames.push(total(post, part));
                if post % 2 == 0 {
                    missed[part] += total(post, part) - total(groups.pair(post, post + 1), part);
                }
            }
        }
        [frames, missed]
    };
    // With two posts at a time, the model leaves out the most rovers.
    let [simulated, modelled] = [totals(&["protocol=on"], MAX_POSTS), totals(&[], 2)];
    let missed = &simulated[1];
    assert!(missed.iter().sum::<f64>() > 200.0, "{missed:?}");
    for (simulated, modelled) in zip(&simulated, &modelled) {
        let difference = deviations(simulated, modelled);
        assert!(difference < LUCK, "{simulated:?} {modelled:?}");
    }
    assert!(deviations(missed, &totals(&["reach=1.02"], MAX_POSTS)[1]) > LUCK);
}

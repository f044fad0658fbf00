//! The runs that are played from the schedule alone, against the simulator's taps.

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
    let places = [Deployment::Random, Deployment::Rims, Deployment::Far]
        .map(|it| it.posts(&[&subject], 6, None, 1));
    let places: Vec<Place> = places.iter().flatten().map(|post| post.place).collect();
    let totals = |settings: &[&str]| {
        let conditions = Conditions::parse(&[&["drift=50", "down=10"], settings].concat()).unwrap();
        let play = |seed| {
            let subject = Subject::new(scenario.clone(), conditions.clone(), seed, 0).unwrap();
            let posts = [Posts::new(places.clone(), &subject)];
            let Counts { all, linked, .. } = &record(&subject, &posts, 1)[0].counts;
            all.iter()
                .chain(linked)
                .map(|parts| f64::from(parts.iter().sum::<u32>()))
                .collect::<Vec<f64>>()
        };
        let add = |a: Vec<f64>, b: Vec<f64>| a.iter().zip(b).map(|(a, b)| a + b).collect();
        (0..KEYS)
            .into_par_iter()
            .map(play)
            .reduce_with(add)
            .unwrap()
    };
    let (simulated, scheduled) = (totals(&["protocol=on"]), totals(flaw));
    assert!(simulated.iter().filter(|&&count| count > 1000.0).count() > 40);
    deviations(&simulated, &scheduled)
}

/// The most by which any two counts differ.
fn deviations(a: &[f64], b: &[f64]) -> f64 {
    let deviations = a
        .iter()
        .zip(b)
        .map(|(a, b)| (a - b).abs() / (a + b + 1.0).sqrt());
    deviations.fold(0.0, f64::max)
}

fn record(subject: &Subject, posts: &[Posts; 1], runs: Run) -> Vec<Heard> {
    let recorder = Recorder {
        catalog: &Catalog::default(),
        progress: &|_| (),
    };
    recorder
        .record(&[(subject, posts)], 0..runs)
        .unwrap()
        .remove(0)
}

#[test]
fn every_schedule_is_heard_as_in_the_simulator() {
    for schedule in [
        ScheduleKind::Apertures,
        ScheduleKind::OneSpeaker,
        ScheduleKind::Aloha,
    ] {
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
        seed: 1,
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
    let subject = |settings: &[&str]| {
        let both = ["script=off", "ideal=on", "control=too-quiet"];
        let conditions = Conditions::parse(&[&both, settings].concat()).unwrap();
        Subject::new(scenario.clone(), conditions, 1, 0).unwrap()
    };
    let places = Deployment::Corners.posts(&[&subject(&[])], MAX_POSTS, None, 1);
    let places = places.iter().map(|post| post.place).collect();
    let posts = [Posts::new(places, &subject(&[]))];
    // The frames at each post in each part, and for each part those that corners miss.
    let totals = |settings: &[&str]| {
        let heard = record(&subject(settings), &posts, 6);
        let total = |group: usize, part: usize| {
            let counts = heard.iter().map(|run| run.counts.all[group][part]);
            f64::from(counts.sum::<u32>())
        };
        let missed = |part| {
            let missed = |at| total(at, part) - total(posts[0].groups.pair(at, at + 1), part);
            (0..MAX_POSTS).step_by(2).map(missed).sum::<f64>()
        };
        let frames = (0..MAX_POSTS * PARTS).map(|at| total(at / PARTS, at % PARTS));
        [Vec::from_iter(frames), (0..PARTS).map(missed).collect()]
    };
    let [simulated, modelled] = [totals(&["protocol=on"]), totals(&[])];
    assert!(
        simulated[1].iter().sum::<f64>() > 200.0,
        "{:?}",
        simulated[1]
    );
    for (simulated, modelled) in simulated.iter().zip(&modelled) {
        assert!(
            deviations(simulated, modelled) < LUCK,
            "{simulated:?} {modelled:?}"
        );
    }
    assert!(deviations(&simulated[1], &totals(&["reach=1.02"])[1]) > LUCK);
}

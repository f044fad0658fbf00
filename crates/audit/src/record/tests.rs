//! The runs that are played from the schedule alone, against the simulator's taps.

use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{Impairments, Scenario};

use super::*;
use crate::features::Counts;
use crate::world::{Conditions, Deployment};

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
    let recorder = Recorder {
        catalog: &Catalog::default(),
        progress: &|_| (),
    };
    let totals = |settings: &[&str]| {
        let conditions = Conditions::parse(&[&["drift=50", "down=10"], settings].concat()).unwrap();
        let play = |seed| {
            let subject = Subject::new(scenario.clone(), conditions.clone(), seed, 0).unwrap();
            let posts = [Posts::new(places.clone(), &subject)];
            let Counts { all, linked, .. } =
                &recorder.record(&[(&subject, &posts)], 0..1).unwrap()[0][0].counts;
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
    let deviations = simulated
        .iter()
        .zip(scheduled)
        .map(|(a, b)| (a - b).abs() / (a + b + 1.0).sqrt());
    deviations.fold(0.0, f64::max)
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

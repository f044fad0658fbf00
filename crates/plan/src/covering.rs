//! The class to publish for a mesh.

use quiet_mesh_core::{Class, Ground, HOPS_PER_RANGE, Place, ScheduleKind};
use quiet_mesh_scenario::{Measures, Scenario, generate};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Room for the detours and crowding that faults and moves bring.
const SLACK: f64 = 1.15;
/// How much denser than the mean the rovers behind a fence may stand by chance.
const CROWDING: f64 = 1.5;
const DRAWS: usize = 100_000;

/// The scenario's class with new bounds. They are round, because a class is public: one drawn tight
/// would tell a rival the mesh's depth. On cells and apertures they follow from the roster's size and the
/// ground alone, and otherwise they hold the mesh with room to spare.
pub fn covering_class(scenario: &Scenario) -> Class {
    let base = &scenario.class;
    let most = base.stations.saturating_sub(1).max(1);
    let round_up = |value: f64| {
        let mut round =
            (0..).flat_map(|power| [10, 16, 25, 40, 60].map(|it| it * 10_usize.pow(power)));
        round
            .find(|&it| it as f64 >= value)
            .map_or(most, |it| it.min(most))
    };
    if matches!(base.schedule, ScheduleKind::Apertures | ScheduleKind::Cells) {
        let usual = generate::class(base.stations);
        let hops = HOPS_PER_RANGE as f64 * scenario.ground.as_ref().map_or(0.0, Ground::length_m)
            / scenario.range_m;
        let crowd = CROWDING * even_crowd(scenario);
        return Class {
            max_diameter: round_up(hops).min(usual.max_diameter).max(hops as usize),
            min_degree: usual.min_degree,
            max_degree: match crowd > usual.max_degree as f64 {
                true => round_up(crowd),
                false => usual.max_degree,
            },
            min_cut: usual.min_cut,
            ..base.clone()
        };
    }
    let mesh = Measures::of(scenario);
    let above = |value: usize| round_up(value as f64 * SLACK);
    let below = |value: usize, round: &[usize]| {
        *round.iter().rfind(|&&it| it <= value).unwrap_or(&round[0])
    };
    Class {
        max_diameter: above(mesh.diameter),
        min_degree: below(mesh.min_degree, &[0, 1, 2, 3, 5, 10, 20]),
        max_degree: above(mesh.max_degree),
        min_cut: below(mesh.min_cut, &[1, 2, 4, 8, 16]),
        ..base.clone()
    }
}

/// The rovers in the most central cell, if they spread evenly over a fenced floor.
fn even_crowd(scenario: &Scenario) -> f64 {
    let count = if scenario.has_fence() { DRAWS } else { 0 };
    let places = scenario.draw_from_floor(count, &mut StdRng::seed_from_u64(0));
    let cell_m = scenario.cell_m();
    let near = |at: &Place| (places.iter().filter(|it| it.distance(*at) <= cell_m)).count();
    let most = places.iter().take(20).map(near).max().unwrap_or(0);
    (most * scenario.class.rovers()) as f64 / DRAWS as f64
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::generate::{CanyonRecipe, Joint};

    use super::*;

    #[test]
    fn the_class_holds_its_mesh_and_is_shared_by_similar_ones() {
        for stations in [1, 2, 7, 60, 800] {
            let beads = generate::cliques(stations, 8, Joint::Links(1), 1);
            for mut scenario in [
                generate::ladder(stations, 1),
                generate::basin(stations, 1),
                beads,
            ] {
                scenario.class = covering_class(&scenario);
                assert_eq!(scenario.class.validate(), Ok(()));
                assert_eq!(scenario.class_warnings(), [""; 0]);
            }
        }
        for seed in 0..4 {
            let canyon = generate::canyon(700, seed).scenario;
            assert_eq!(covering_class(&canyon), Class::new(700, 160, 5, 40));
        }
    }

    #[test]
    fn a_crowded_fence_gets_a_class_that_holds_its_rovers() {
        let recipe = CanyonRecipe {
            length_m: 3_000.0,
            ..CanyonRecipe::new(400)
        };
        let mut scenario = recipe.generate(1).unwrap().scenario;
        scenario.lay_fence().unwrap();
        generate::scatter(&mut scenario, 1, 1);
        scenario.class.max_degree = 40;
        assert!(scenario.class_warnings()[0].contains("max_degree"));
        scenario.class = covering_class(&scenario);
        assert_eq!(scenario.class_warnings(), [""; 0]);
    }

    #[test]
    fn on_apertures_the_class_does_not_depend_on_where_the_rovers_are() {
        let classes = |schedule| {
            let recipes = [(0.0..1.0, None), (0.2..0.5, None), (0.0..1.0, Some(6))];
            recipes.map(|(stretch, degree)| {
                let recipe = CanyonRecipe {
                    stretch,
                    degree,
                    ..CanyonRecipe::new(800)
                };
                let mut scenario = recipe.generate(1).unwrap().scenario;
                scenario.class.schedule = schedule;
                covering_class(&scenario)
            })
        };
        let [whole, part, sparse] = classes(ScheduleKind::Apertures);
        assert!(whole == part && whole == sparse && whole.max_diameter == 400);
        let [whole, part, _] = classes(ScheduleKind::OneSpeaker);
        assert_ne!(whole, part);
    }
}

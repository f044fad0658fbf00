//! The class to publish for a mesh.

use quiet_mesh_core::Class;
use quiet_mesh_scenario::Measures;

/// Room for the detours and crowding that faults and moves bring.
const SLACK: f64 = 1.15;

/// `base` with bounds that hold the mesh with room to spare. They are round, because a class is
/// public: one drawn tight would tell a rival the mesh's depth.
pub(crate) fn class(mesh: &Measures, base: &Class) -> Class {
    let most = base.stations.saturating_sub(1).max(1);
    let above = |value: usize| {
        let round = (0..).flat_map(|power| [10, 16, 25, 40, 60].map(|it| it * 10_usize.pow(power)));
        let mut roomy = round.filter(|&it| it as f64 >= value as f64 * SLACK);
        roomy.next().map_or(most, |it| it.min(most))
    };
    let below = |value: usize, round: &[usize]| {
        round
            .iter()
            .rfind(|&&it| it <= value)
            .map_or(round[0], |&it| it)
    };
    Class {
        max_diameter: above(mesh.diameter),
        min_degree: below(mesh.min_degree, &[0, 1, 2, 3, 5, 10, 20]),
        max_degree: above(mesh.max_degree),
        min_cut: below(mesh.min_cut, &[1, 2, 4, 8, 16]),
        ..base.clone()
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::generate::{self, Joint};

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
                scenario.class = class(&Measures::of(&scenario), &scenario.class);
                assert_eq!(scenario.class.validate(), Ok(()));
                assert_eq!(scenario.class_warnings(), [""; 0]);
            }
        }
        for seed in 0..4 {
            let canyon = generate::canyon(700, seed).scenario;
            assert_eq!(
                class(&Measures::of(&canyon), &canyon.class),
                Class::new(700, 160, 5, 40)
            );
        }
    }
}

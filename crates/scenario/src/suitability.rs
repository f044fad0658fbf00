//! The schedule that a scenario plays unless it names another.

use quiet_mesh_core::ScheduleKind;

use crate::Scenario;

/// With more shadowing, covers must back off so far that their edge follows the rovers.
const MOST_SHADOWING: f64 = 0.05;

/// In ranges. With worse fixes, covers overshoot into open apertures and jam their listeners.
const MOST_FIX_ERROR: f64 = 0.04;

impl Scenario {
    /// `cells` behind a fence. For rovers alone, `apertures` where they can hide and commit, and
    /// otherwise `one-speaker`, which needs neither a ground nor a fix.
    pub fn default_schedule(&self) -> ScheduleKind {
        match self.obstacle_to_apertures() {
            _ if self.has_fence() => ScheduleKind::Cells,
            None => ScheduleKind::Apertures,
            Some(_) => ScheduleKind::OneSpeaker,
        }
    }

    /// Why apertures do not suit. It never depends on where the rovers are, since the schedule is
    /// public.
    pub fn obstacle_to_apertures(&self) -> Option<String> {
        let Some(site) = self.site() else {
            return Some("there is no ground to lay them on".to_owned());
        };
        if let Err(error) = site.validate() {
            return Some(error.to_string());
        }
        if self.impairments.shadowing > MOST_SHADOWING {
            return Some(format!("shadowing is over {MOST_SHADOWING}"));
        }
        let most_m = MOST_FIX_ERROR * self.range_m;
        if self.impairments.position_error_m > most_m {
            return Some(format!("fixes can be over {most_m:.0} m out"));
        }
        let unsuited = site.ground.suits_apertures(self.range_m).err();
        unsuited.map(|it| it.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::CanyonRecipe;

    fn canyon(change: impl Fn(&mut CanyonRecipe)) -> Scenario {
        let mut recipe = CanyonRecipe::new(200);
        recipe.winding = true;
        change(&mut recipe);
        recipe.generate(1).unwrap().scenario
    }

    #[test]
    fn apertures_are_the_default_only_where_they_suit() {
        let plain = canyon(|it| it.branches = 2);
        assert_eq!(plain.class.schedule, ScheduleKind::Apertures);
        let (mut shadowed, mut lost) = (plain.clone(), plain);
        shadowed.impairments.shadowing = 0.15;
        lost.impairments.position_error_m = 30.0;
        for (scenario, why) in [
            (canyon(|it| it.floor_m = 300.0), "too wide"),
            (canyon(|it| it.hairpins = true), "too tightly"),
            (shadowed, "shadowing"),
            (lost, "over 10 m out"),
        ] {
            assert_eq!(scenario.default_schedule(), ScheduleKind::OneSpeaker);
            assert!(scenario.obstacle_to_apertures().unwrap().contains(why));
        }
    }
}

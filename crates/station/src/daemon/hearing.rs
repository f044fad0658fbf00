//! Notices a rover on apertures whose fix is wrong.
//!
//! Inside an open aperture a frame arrives in about one slot in six, however many rovers are there.
//! A rover that is elsewhere listens under the others' covers, and its own covers jam them.

use quiet_mesh_core::{Plan, Run};

/// A rover that hears a frame in fewer than one of this many slots is not where it listens.
const SLOTS_A_FRAME: u64 = 14;

/// Fewer slots than this prove nothing.
const LEAST_SLOTS: u64 = 100 * SLOTS_A_FRAME;

pub(crate) const ALARM: &str = "the rover heard far fewer frames in the last run than its fix \
    should give it. Unless it is alone or its links are poor, the fix is wrong and its covers jam its neighbours";

/// What a rover has listened for and heard in one run.
#[derive(Default)]
pub(super) struct Hearing {
    run: Run,
    slots: u64,
    frames: u64,
}

impl Hearing {
    /// Counts a plan's slots. The first of a run gives the verdict on the run before: whether too
    /// little was heard.
    pub fn plan(&mut self, run: Run, plan: &Plan) -> Option<bool> {
        let ended = (run != self.run).then(|| std::mem::take(self));
        self.run = run;
        self.slots += plan
            .listen
            .iter()
            .map(|it| u64::from(it.count_ones()))
            .sum::<u64>();
        let ended = ended.filter(|it| it.slots >= LEAST_SLOTS)?;
        Some(ended.frames * SLOTS_A_FRAME < ended.slots)
    }

    pub fn hear(&mut self) {
        self.frames += 1;
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::{
        Class, FULL_RANGE, FleetPlanner, Ground, GroundPoint, Place, Role, ScheduleKind, Site,
    };

    use super::*;

    /// The verdict of rover 14 in a row of 30, when its fix is `error_m` further along.
    fn hears_little(error_m: f64) -> Option<bool> {
        let at = |x_m| Place { x_m, y_m: 0.0 };
        let end = |place| GroundPoint {
            place,
            width_m: 100.0,
        };
        let site = Site {
            ground: Ground {
                lines: vec![vec![end(at(0.0)), end(at(1_800.0))]],
            },
            range_m: 250.0,
            secret: [1; 32],
            cover_backoff: 1.0,
            longest_link: 0.9,
            shortest_cover: 0.12,
        };
        let mut class = Class::new(30, 20, 4, 40);
        class.schedule = ScheduleKind::Apertures;
        let mut planner = FleetPlanner::apertures(&class, &[Role::Rover; 30], &site);
        let (mut plans, mut hearing) = (vec![Plan::default(); 30], Hearing::default());
        let fix = |id| Some(at(60.0 * f64::from(id) + f64::from(id == 14) * error_m));
        planner.start_run(&[2; 32]);
        for block in 0..40 {
            planner.plan(block, fix, &mut plans);
            hearing.plan(0, &plans[14]);
            let listens = |slot: &usize| plans[14].listen[slot / 64] >> (slot % 64) & 1 == 1;
            for slot in (0..plans[14].ranges.len()).filter(listens) {
                let reaches = |&id: &usize| {
                    let share = f64::from(plans[id].ranges[slot]) / f64::from(FULL_RANGE);
                    250.0 * share > 60.0 * id.abs_diff(14) as f64
                };
                if let [id] = (0..30).filter(reaches).collect::<Vec<_>>()[..]
                    && plans[id].speak.contains(&(slot as u32))
                {
                    hearing.hear();
                }
            }
        }
        hearing.plan(1, &plans[14])
    }

    #[test]
    fn a_fix_that_is_far_off_is_noticed_and_a_good_one_is_not() {
        assert_eq!([0.0, 10.0, 50.0].map(hears_little), [Some(false); 3]);
        assert_eq!([-300.0, 300.0, 600.0].map(hears_little), [Some(true); 3]);
    }
}

//! Who speaks, covers, listens and sleeps in each slot, and how far each transmission reaches.
//!
//! With no fence, a plan follows from the run's key, the block, the station's id and own fix, and what
//! was provisioned. On a fence it also follows from what was heard, as [`cells`] says.

mod aloha;
pub(crate) mod apertures;
mod coins;
pub(crate) mod draws;
#[cfg(test)]
mod known_answers;
mod one_speaker;
pub(crate) mod plan;
pub(crate) mod radio_use;
mod speakers;
pub(crate) mod sync;

use alloc::boxed::Box;
use core::ops::Range;

use aloha::Aloha;
pub use aloha::aloha_share;
use apertures::ApertureSchedule;
use draws::Draws;
use one_speaker::OneSpeaker;

use crate::{ApertureRules, Class, Place, Plan, Role, ScheduleKind, Site, StationId, Timing};

/// Each station's own fix.
type Fixes<'a> = &'a dyn Fn(StationId) -> Option<Place>;

/// A schedule, set up for some stations with consecutive ids.
trait Schedule: dyn_clone::DynClone + Send + Sync {
    /// Forgets what it worked out from the last run's draws.
    fn start_run(&mut self) {}

    /// Replaces `plans`, one for each of its stations, with those for a block.
    fn plan(&mut self, draws: &Draws, block: u64, fix: Fixes, plans: &mut [Plan]);

    /// Whether a station with this fix goes on the air.
    fn is_on_ground(&self, _fix: Option<Place>) -> bool {
        true
    }
}

dyn_clone::clone_trait_object!(Schedule);

/// Plans one station's blocks, with no fence. On a fence its [node](crate::Node::plan) does.
#[derive(Clone)]
pub struct Planner(FleetPlanner);

impl Planner {
    /// The planner of station `id` in a valid class.
    ///
    /// # Panics
    /// If the class runs on apertures, which take [`Planner::apertures`].
    pub fn new(class: &Class, id: StationId) -> Self {
        let ids = id.into()..usize::from(id) + 1;
        Planner(FleetPlanner::without_ground(class, ids))
    }

    /// The planner of station `id` on apertures, in a valid class and on a valid site.
    pub fn apertures(class: &Class, id: StationId, role: Role, site: &Site) -> Self {
        let rules = ApertureRules::new(class, site);
        Planner(FleetPlanner::on_ground(class, id, &[role], rules))
    }

    /// Starts a run. The key must be fresh for each run, and the same at every station.
    pub fn start_run(&mut self, schedule_key: &[u8; 32]) {
        self.0.start_run(schedule_key);
    }

    /// Erases the key of the run that was started, and what was worked out from it.
    pub fn end_run(&mut self) {
        self.0.draws = None;
        self.0.schedule.start_run();
    }

    /// Whether this fix lets the station go on the air. Apertures ask for one.
    pub fn is_on_ground(&self, fix: Option<Place>) -> bool {
        self.0.schedule.is_on_ground(fix)
    }

    /// Replaces `plan` with the plan for a block of this run. A station whose own `fix` is not
    /// [on the ground](Self::is_on_ground) sleeps through the block.
    ///
    /// # Panics
    /// If no run has started.
    pub fn plan(&mut self, block: u64, fix: Option<Place>, plan: &mut Plan) {
        self.0.plan(block, |_| fix, core::slice::from_mut(plan));
    }
}

/// Plans every station's blocks at once, exactly as each one's [`Planner`] would.
#[derive(Clone)]
pub struct FleetPlanner {
    stations: usize,
    schedule: Box<dyn Schedule>,
    draws: Option<Draws>,
}

impl FleetPlanner {
    /// The planner of a whole fleet in a valid class.
    ///
    /// # Panics
    /// If the class runs on apertures, which take [`FleetPlanner::apertures`].
    pub fn new(class: &Class) -> Self {
        Self::without_ground(class, 0..class.stations)
    }

    /// The planner of a whole fleet on apertures, in a valid class and on a valid site.
    pub fn apertures(class: &Class, roles: &[Role], site: &Site) -> Self {
        Self::with_rules(class, roles, ApertureRules::new(class, site))
    }

    /// The same under any rules, such as [tuned](ApertureRules::tuned) ones.
    pub fn with_rules(class: &Class, roles: &[Role], rules: ApertureRules) -> Self {
        Self::on_ground(class, 0, roles, rules)
    }

    /// Starts a run. The key must be fresh for each run.
    pub fn start_run(&mut self, schedule_key: &[u8; 32]) {
        self.draws = Some(Draws::new(schedule_key));
        self.schedule.start_run();
    }

    /// Replaces `plans`, one for each station, with those for a block of this run. `fix` gives
    /// each station's own fix.
    ///
    /// # Panics
    /// If no run has started.
    pub fn plan(
        &mut self,
        block: u64,
        fix: impl Fn(StationId) -> Option<Place>,
        plans: &mut [Plan],
    ) {
        assert_eq!(plans.len(), self.stations, "one plan a station");
        let draws = self.draws.as_ref().expect("a run has started");
        self.schedule.plan(draws, block, &fix, plans);
    }

    fn on_ground(class: &Class, first: StationId, roles: &[Role], rules: ApertureRules) -> Self {
        let slots = Timing::of(class).block_slots as usize;
        FleetPlanner {
            stations: roles.len(),
            schedule: Box::new(ApertureSchedule::new(rules, slots, first, roles)),
            draws: None,
        }
    }

    fn without_ground(class: &Class, ids: Range<usize>) -> Self {
        let slots = Timing::of(class).block_slots as usize;
        FleetPlanner {
            stations: ids.len(),
            schedule: match class.schedule {
                ScheduleKind::OneSpeaker => Box::new(OneSpeaker::new(class.stations, slots, ids)),
                ScheduleKind::Aloha => Box::new(Aloha::new(class, slots, ids.start as StationId)),
                ScheduleKind::Apertures => panic!("apertures need a site"),
                ScheduleKind::Cells => panic!("on a fence, nodes make the plans"),
            },
            draws: None,
        }
    }
}

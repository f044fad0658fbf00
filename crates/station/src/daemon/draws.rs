//! One epoch's schedule at one station.

use std::collections::BTreeSet;
use std::sync::Arc;

use quiet_mesh_core::{
    Cues, Gate as CellGate, Keys, PhaseKind, Place, Plan, Planner, Run, Understudy,
};
use quiet_mesh_radio::{Fix, Planning};

use super::gate::{Silence, planning};
use crate::fleet::Identity;

pub(super) struct Draws {
    pub identity: Arc<Identity>,
    /// The node that goes with these draws has the same.
    pub salt: u64,
    /// The schedule's keys alone, moved forward with the clock.
    keys: Keys,
    pub understudy: Option<Understudy>,
    planner: Planner,
    planned_run: Option<Run>,
    /// The roll calls that these draws have planned, by run and block. In any other the radio may hold
    /// the draws of another start or epoch, and a rover that counted on these would be heard.
    roll_calls: BTreeSet<(Run, u64)>,
}

impl Draws {
    pub fn new(identity: Arc<Identity>, keys: &Keys, salt: u64) -> Self {
        Draws {
            planner: planner(&identity, salt),
            understudy: Understudy::of(&identity.fleet, identity.id(), keys, salt),
            identity,
            salt,
            keys: keys.without_seal(),
            planned_run: None,
            roll_calls: BTreeSet::new(),
        }
    }

    /// The run that the keys are at.
    pub fn run(&self) -> Run {
        self.keys.run()
    }

    pub fn advance_to(&mut self, run: Run) {
        self.keys.advance_to(run);
        self.understudy.iter_mut().for_each(|it| it.advance_to(run));
        // A station that is silent or shut out plans no run that would replace the last one's key.
        if (self.planned_run.take_if(|it| *it < self.keys.run())).is_some() {
            self.planner.end_run();
        }
        self.roll_calls.retain(|it| it.0 >= self.keys.run());
    }

    pub fn has_planned_roll_call(&self, block: u64) -> bool {
        self.roll_calls.contains(&(self.run(), block))
    }

    pub fn plan(
        &mut self,
        (run, block): (Run, u64),
        place: Option<Place>,
        cues: Option<&Cues>,
    ) -> Option<Plan> {
        let (fleet, planning) = (&self.identity.fleet, planning(&self.identity));
        if self.planned_run != Some(run) {
            self.planner.start_run(&self.keys.schedule_key(run)?);
            self.planned_run = Some(run);
            if let (Planning::Cued, Some(map), Some(place)) = (planning, fleet.fence(), place) {
                // A cell's shape is worked out at its first use, which takes many turnarounds.
                for listener in map.listeners_for(place) {
                    map.speaking_range(listener, place, |_| true);
                }
            }
        }
        if fleet.timing().block(block).kind == PhaseKind::RollCall {
            self.roll_calls.insert((run, block));
        }
        let mut plan = Plan::default();
        self.planner.plan_cued(block, place, cues, &mut plan);
        let is_awake = plan.transmit.iter().chain(&plan.listen).any(|&it| it != 0);
        (is_awake || planning == Planning::Pledged).then_some(plan)
    }

    /// Why a station at `place` may not go on the air.
    pub fn fault_of(&self, place: Result<Place, Silence>, cues: Option<&Cues>) -> Option<Silence> {
        let is_on_ground = self.planner.is_on_ground(place.ok());
        if let Some(map) = self.identity.fleet.fence()
            && map.spares().contains(self.identity.id())
        {
            return match map.spares().work_of(self.identity.id()) {
                Some(_) => (!is_on_ground).then_some(Silence::Moved),
                None => Some(Silence::IdleSpare),
            };
        }
        if !is_on_ground {
            return place.err().or(match planning(&self.identity) {
                Planning::Pledged => Some(Silence::Moved),
                _ => Some(Silence::OffGround),
            });
        }
        match cues?.gate(self.identity.fleet.fence()?, place.ok()) {
            CellGate::Open => None,
            CellGate::NoFix => Some(Silence::NoFix),
            CellGate::NoRollCall => Some(Silence::NoRollCall),
            CellGate::Contradicted => Some(Silence::Contradicted),
            CellGate::NotServed => Some(Silence::NotServed),
            CellGate::Moved => Some(Silence::Moved),
        }
    }

    pub fn place(&self, fix: Option<Fix>) -> Result<Place, Silence> {
        match fix.ok_or(Silence::NoFix)? {
            Fix::Metres(place) => Ok(place),
            Fix::Degrees { lat, lon } => {
                let origin = self.identity.card.roster.origin.ok_or(Silence::NoOrigin)?;
                origin.place(lat, lon).map_err(|_| Silence::OffGround)
            }
        }
    }
}

fn planner(identity: &Identity, salt: u64) -> Planner {
    let (class, id) = (identity.fleet.class(), identity.id());
    match &identity.site {
        _ if identity.fleet.fence().is_some() => Planner::cells(&identity.fleet, id, salt),
        Some(site) => Planner::apertures(class, id, identity.role(), site),
        None => Planner::new(class, id),
    }
}

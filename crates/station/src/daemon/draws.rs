//! One epoch's schedule at one station.

use std::sync::Arc;

use quiet_mesh_core::{Keys, Place, Plan, Planner, Run};
use quiet_mesh_radio::Fix;

use super::silence::Silence;
use crate::fleet::Identity;

pub(super) struct Draws {
    pub identity: Arc<Identity>,
    /// The node that goes with these draws has the same.
    pub salt: u64,
    /// Moved forward with the clock. They seal nothing, but for a fixed station's standby carrier.
    pub keys: Keys,
    /// None on a fence, where plans follow from what is heard.
    planner: Option<Planner>,
    planned_run: Option<Run>,
}

impl Draws {
    pub fn new(identity: Arc<Identity>, keys: &Keys, salt: u64) -> Self {
        let (fleet, id) = (&identity.fleet, identity.id());
        Draws {
            planner: fleet.fence().is_none().then(|| match &identity.site {
                Some(site) => Planner::apertures(fleet.class(), id, identity.role(), site),
                None => Planner::new(fleet.class(), id),
            }),
            keys: (fleet.index_of(id)).map_or_else(|| keys.without_seal(), |_| keys.clone()),
            identity,
            salt,
            planned_run: None,
        }
    }

    /// The run that the keys are at.
    pub fn run(&self) -> Run {
        self.keys.run()
    }

    pub fn advance_to(&mut self, run: Run) {
        self.keys.advance_to(run);
        // A station that is silent or shut out plans no run that would replace the last one's key.
        if (self.planned_run.take_if(|it| *it < self.keys.run())).is_some() {
            self.planner.iter_mut().for_each(Planner::end_run);
        }
    }

    pub fn plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan> {
        let (place, planner) = (self.place(fix).ok(), self.planner.as_mut()?);
        if self.planned_run != Some(run) {
            planner.start_run(&self.keys.schedule_key(run)?);
            self.planned_run = Some(run);
        }
        let mut plan = Plan::default();
        planner.plan(block, place, &mut plan);
        let is_awake = plan.transmit.iter().chain(&plan.listen).any(|&it| it != 0);
        is_awake.then_some(plan)
    }

    /// Why a station with this `fix` may not go on the air.
    pub fn fault_of(&self, fix: Option<Fix>) -> Option<Silence> {
        let place = self.place(fix);
        (!self.planner.as_ref()?.is_on_ground(place.ok()))
            .then(|| place.err().unwrap_or(Silence::OffGround))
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

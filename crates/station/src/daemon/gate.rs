//! All that decides when a station transmits. Of the node it sees only a rover's cues, without
//! which the rover is silent, as it may be at any moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use quiet_mesh_core::{
    Cues, Gate as CellGate, Keys, PhaseKind, Place, Plan, Planner, Run, Slot, Time,
};
use quiet_mesh_radio::{Fix, Planning};

use super::timekeeper::{BadReading, Pace, Timekeeper};
use crate::fleet::Identity;

/// Why a station whose radio has a clock is off the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Silence {
    #[error("the station is silent: {0}")]
    Clock(BadReading),
    #[error("the station is silent until epoch {0} begins, with run {1}")]
    Early(u32, Run),
    #[error("the station is silent, and keeps its inputs: it has no fix")]
    NoFix,
    #[error("the station is silent: its fix is in degrees, and its fleet has no origin")]
    NoOrigin,
    #[error("the station is silent, and keeps its inputs: its fix is beyond the ground")]
    OffGround,
    #[error("the rover is silent, and keeps its inputs: it heard no relay answer the roll call")]
    NoRollCall,
    #[error(
        "the rover is silent, and keeps its inputs: the relays that it hears are not those round \
         its fix, so the fix is wrong"
    )]
    Contradicted,
    #[error(
        "the rover is silent, and keeps its inputs: with the relays that are up, no cell hides a \
         rover at its fix"
    )]
    NotServed,
    #[error("the relay is silent: its fix is not at its surveyed place")]
    Moved,
    #[error(
        "the station is silent, and keeps its inputs: its hiding rests on {0}, which this release \
         does not have. Provision a new epoch with a fence, and `rekey` the station"
    )]
    LostCover(&'static str),
}

/// One epoch's schedule, and the clock that it runs on.
pub(super) struct Gate {
    pub identity: Arc<Identity>,
    pub next: Option<Arc<Identity>>,
    /// The first run of an announced epoch that the station is not part of.
    pub shut_out_from: Option<Run>,
    pub clock: Timekeeper,
    /// The roll calls that this gate has planned, by run and block. In any other the radio may hold
    /// the draws of another start or epoch, and a rover that counted on these would be heard.
    roll_calls: BTreeSet<(Run, u64)>,
    /// The schedule's keys alone, moved forward with the clock.
    keys: Keys,
    planner: Planner,
    planned_run: Option<Run>,
    bad_reading: Option<BadReading>,
    bad_fix: Option<Silence>,
}

impl Gate {
    /// `latest` is the latest time on the station's disk. `salt` is that of the epoch's node.
    pub fn open(identity: Arc<Identity>, keys: &Keys, latest: Time, salt: u64) -> Self {
        identity.mark_entered();
        let latest = within_run(&identity, latest);
        Gate {
            clock: Timekeeper::new(*identity.fleet.timing(), latest),
            planner: planner(&identity, salt),
            identity,
            next: None,
            shut_out_from: None,
            roll_calls: BTreeSet::new(),
            keys: keys.without_seal(),
            planned_run: None,
            bad_reading: None,
            bad_fix: None,
        }
    }

    /// Takes a reading, and returns whether it is believed.
    pub fn advance(&mut self, now: Time, clock_waits: bool) -> bool {
        let pace = Pace::now(clock_waits);
        self.bad_reading = (self.clock.read(now, self.keys.run(), pace)).err();
        if self.is_in_epoch() {
            self.keys.advance_to(now.run().unwrap_or(0));
        }
        self.roll_calls.retain(|it| it.0 >= self.keys.run());
        self.bad_reading.is_none()
    }

    pub fn lose_time(&mut self) {
        self.clock.lose_time();
        (self.bad_reading, self.bad_fix) = (None, None);
    }

    pub fn plan(
        &mut self,
        run: Run,
        block: u64,
        fix: Option<Fix>,
        cues: Option<&Cues>,
    ) -> Option<Plan> {
        let layout =
            (self.clock.may_plan(run, block)).then(|| self.identity.fleet.timing().block(block))?;
        let place = self.place(fix);
        let planning = planning(&self.identity);
        if planning != Planning::Cued || layout.kind == PhaseKind::Entries && layout.in_phase == 0 {
            self.bad_fix = self.fault_of(place, cues);
        }
        // A relay that has missed the start of a roll call stays out of all that it binds to.
        let first = layout.pledged_at.filter(|_| planning == Planning::Pledged);
        let first = first.unwrap_or(block);
        let plays = self.clock.may_plan(run, first)
            && self.identity.card.roster.lost_cover().is_none()
            && run >= self.identity.first_run()
            && self.shut_out_from.is_none_or(|first| run < first)
            && self.next.as_ref().is_none_or(|next| run < next.first_run());
        if !plays {
            return None;
        }
        if self.planned_run != Some(run) {
            self.planner.start_run(&self.keys.schedule_key(run)?);
            self.planned_run = Some(run);
            if let (Planning::Cued, Some(map), Ok(place)) =
                (planning, self.identity.fleet.fence(), place)
            {
                // A cell's shape is worked out at its first use, which takes many turnarounds.
                for listener in map.listeners_for(place) {
                    map.speaking_range(listener, place, |_| true);
                }
            }
        }
        if layout.kind == PhaseKind::RollCall {
            self.roll_calls.insert((run, block));
        }
        let mut plan = Plan::default();
        self.planner.plan_cued(block, place.ok(), cues, &mut plan);
        let is_awake = plan.transmit.iter().chain(&plan.listen).any(|&it| it != 0);
        (is_awake || planning == Planning::Pledged).then_some(plan)
    }

    /// Whether the frame for `slot` may be sealed, or must be filler.
    pub fn may_seal(&mut self, slot: Slot) -> bool {
        let block = self.identity.fleet.timing().block_at(slot);
        let is_own = (block.filter(|it| it.kind == PhaseKind::RollCall))
            .is_none_or(|it| self.roll_calls.contains(&(self.keys.run(), it.index)));
        self.is_in_epoch() && is_own && self.clock.take_slot(slot)
    }

    pub fn silence(&self) -> Option<Silence> {
        if let Some(cover) = self.identity.card.roster.lost_cover() {
            return Some(Silence::LostCover(cover));
        }
        let Some(now) = self.clock.now() else {
            return self.bad_reading.map(Silence::Clock);
        };
        let early = Silence::Early(self.identity.fleet.epoch(), self.identity.first_run());
        let early = (now < self.identity.begins()).then_some(early);
        early.or(self.bad_fix)
    }

    /// The next epoch, once this one has ended.
    pub fn begun_epoch(&self) -> Option<&Arc<Identity>> {
        let over = self.identity.last_run_at(self.clock.now()?);
        self.next.as_ref().filter(|next| next.has_begun(over))
    }

    fn is_in_epoch(&self) -> bool {
        self.clock.now() >= Some(self.identity.begins()) && self.begun_epoch().is_none()
    }

    /// Why a station at `place` may not go on the air.
    fn fault_of(&self, place: Result<Place, Silence>, cues: Option<&Cues>) -> Option<Silence> {
        if !self.planner.is_on_ground(place.ok()) {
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

    fn place(&self, fix: Option<Fix>) -> Result<Place, Silence> {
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

pub(super) fn planning(identity: &Identity) -> Planning {
    match identity
        .fleet
        .fence()
        .map(|map| map.index_of(identity.id()))
    {
        None => Planning::Ahead,
        Some(Some(_)) => Planning::Pledged,
        Some(None) => Planning::Cued,
    }
}

/// A time from an epoch with longer runs may lie past this one's deadline.
pub(super) fn within_run(epoch: &Identity, time: Time) -> Time {
    time.run().map_or(time, |run| time.min(epoch.deadline(run)))
}

//! What all stations of a fleet share, and the timing that follows from its class.

pub(crate) mod calendar;
pub(crate) mod charter;
mod choosing;
pub(crate) mod class;
pub(crate) mod commons;
pub(crate) mod lengths;
pub(crate) mod levels;
pub(crate) mod limits;
pub(crate) mod past;
pub(crate) mod phase;
mod powers;
mod rests;
pub(crate) mod stated;
pub(crate) mod table_history;
pub(crate) mod timing;

use alloc::collections::BTreeSet;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use self::choosing::MORE_INVITED_SECONDS;
use self::powers::Powers;
use crate::algorithms::Needs;
use crate::chain::Epoch;
use crate::fence::Index;
use crate::fence::timetable::{Layout, Timetable};
use crate::{
    Algorithm, Class, ClassError, Field, MAX_FIELDS, Numbering, Role, ScheduleKind, StationId,
    Timing,
};

/// Every fence allows for rovers that move at least this fast while they are invited.
pub const ROVER_SPEED_M_S: f64 = 2.0;

/// What every station of one roster epoch is provisioned with, keys and places aside.
#[derive(Clone)]
pub struct Fleet {
    class: Class,
    timing: Timing,
    link: Arc<Epoch>,
    roles: Vec<Role>,
    rovers: usize,
    algorithm: Arc<dyn Algorithm>,
    fields: Vec<Field>,
    needs: Needs,
    may_drop_fields: bool,
    history: Arc<table_history::TableHistory>,
    pub(crate) has_checked_rows: bool,
    /// At least 1.
    rest: u8,
    /// Its rests so far, as far as the operator could know them.
    signed_numbering: Numbering,
    fence: Option<Arc<Layout>>,
    timetable: Option<Arc<Timetable>>,
    indices: Indices,
    powers: Powers,
    fingerprint: [u8; 32],
    binding: [u8; 32],
    pub(crate) commons: Option<Arc<dyn commons::Commons>>,
}

/// The lowest id that has a place in the fence, and the place of each from there on.
type Indices = (usize, Arc<[Option<Index>]>);

/// A fleet that cannot run.
#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    /// A key of the class is out of range.
    #[error(transparent)]
    Class(#[from] ClassError),
    /// The roster and the class differ in size.
    #[error("the class has {class} stations, but the roster has {roster}")]
    RosterSize {
        /// The class's size.
        class: usize,
        /// The roster's size.
        roster: usize,
    },
    /// Nobody could vote.
    #[error("the roster has no rover")]
    NoRovers,
    /// The algorithm's input is out of bounds.
    #[error(
        "algorithm `{0}` must have 1 to {MAX_FIELDS} fields of 1 to 32 bits, with distinct names"
    )]
    Fields(String),
    /// The schedule is `cells`, and there are no relays to play it.
    #[error("the schedule `cells` needs a fence")]
    NoFence,
    /// A relay has no place in the fence, or the fence names neither a relay nor a rover.
    #[error("the fence and the roster disagree on whether station {0} is a relay")]
    NotARelay(StationId),
    /// A rover could leave its covers while it is still invited.
    #[error(
        "an invitation lasts {seconds:.2} s on this radio, so the fence must be laid for a `travel_m` of {needed_m} or more"
    )]
    Travel {
        /// How long an invitation lasts.
        seconds: f64,
        /// How far a rover moves in that time, rounded up.
        needed_m: f64,
    },
}

impl Fleet {
    /// A fleet with one role for each station of `class`.
    pub fn new(
        class: Class,
        epoch: u32,
        roles: Vec<Role>,
        algorithm: Arc<dyn Algorithm>,
    ) -> Result<Arc<Self>, FleetError> {
        match class.schedule {
            ScheduleKind::Cells => Err(FleetError::NoFence),
            _ => Self::build(class, epoch, roles, algorithm, None),
        }
    }

    /// A fleet that plays cells. The fence sets the class's `schedule` and `fence`.
    pub fn fenced(
        mut class: Class,
        epoch: u32,
        roles: Vec<Role>,
        algorithm: Arc<dyn Algorithm>,
        fence: Arc<Layout>,
    ) -> Result<Arc<Self>, FleetError> {
        class.set_fence(&fence, &roles);
        class.widen_for_sealing(&*algorithm);
        let travel_m = fence.fence().design.travel_m;
        let fleet = Self::build(class, epoch, roles, algorithm, Some(fence))?;
        let seconds = fleet.timing.invited_seconds();
        let needed_m = libm::ceil(ROVER_SPEED_M_S * seconds);
        // A cell that shares its blobs hides no rover, however far that drives.
        let shares_blobs = fleet.timetable().is_some_and(|it| it.load().shares_blobs);
        match shares_blobs || seconds <= travel_m / ROVER_SPEED_M_S + MORE_INVITED_SECONDS {
            true => Ok(fleet),
            false => Err(FleetError::Travel { seconds, needed_m }),
        }
    }

    fn build(
        class: Class,
        epoch: u32,
        mut roles: Vec<Role>,
        algorithm: Arc<dyn Algorithm>,
        fence: Option<Arc<Layout>>,
    ) -> Result<Arc<Self>, FleetError> {
        let fields = algorithm.fields();
        let names: BTreeSet<&str> = fields.iter().map(|field| field.name.as_str()).collect();
        if !(1..=MAX_FIELDS).contains(&fields.len())
            || names.len() != fields.len()
            || !fields.iter().all(Field::is_valid)
        {
            return Err(FleetError::Fields(algorithm.name()));
        }
        let (timing, timetable) = class.checked()?;
        if roles.len() != class.stations {
            return Err(FleetError::RosterSize {
                class: class.stations,
                roster: roles.len(),
            });
        }
        let rovers = roles.iter().filter(|&&role| role == Role::Rover).count();
        if rovers == 0 {
            return Err(FleetError::NoRovers);
        }
        let indices = fence.as_ref().map(|it| indices(it, &roles)).transpose()?;
        let mut fingerprint = hash(&(&class, &timing, epoch, algorithm.name(), &fields));
        if let Some(fence) = &fence {
            fingerprint = hash(&(fingerprint, fence.fence()));
        }
        let mut link = Epoch::first(epoch, &roles, timing.period_ns);
        if let Some(fence) = &fence {
            link = link.fenced(fence.fence().stations.iter().map(|it| it.id));
        }
        roles.shrink_to_fit();
        Ok(Arc::new(Fleet {
            binding: hash(&(fingerprint, &roles)),
            link: link.into(),
            class,
            timing,
            roles,
            rovers,
            needs: algorithm.needs(),
            algorithm,
            fields,
            may_drop_fields: false,
            history: Arc::default(),
            has_checked_rows: false,
            rest: 1,
            signed_numbering: Numbering::default(),
            commons: None,
            powers: fence
                .as_ref()
                .map(|it| Powers::of(&it.fence().design))
                .unwrap_or_default(),
            fence,
            timetable: timetable.map(Arc::new),
            indices: indices.unwrap_or_default(),
            fingerprint,
        }))
    }

    /// The public class.
    pub fn class(&self) -> &Class {
        &self.class
    }

    /// The class's timing.
    pub fn timing(&self) -> &Timing {
        &self.timing
    }

    /// The fence, on cells.
    pub fn fence(&self) -> Option<&Arc<Layout>> {
        self.fence.as_ref()
    }

    /// The blocks of a run on the fence.
    pub fn timetable(&self) -> Option<&Arc<Timetable>> {
        self.timetable.as_ref()
    }

    /// The place of station `id` in the fence, if it is a relay or a parked rover.
    pub fn index_of(&self, id: StationId) -> Option<Index> {
        let (first, indices) = &self.indices;
        *indices.get(usize::from(id).checked_sub(*first)?)?
    }

    pub(crate) fn powers(&self) -> &Powers {
        &self.powers
    }

    /// The roster epoch, from 0.
    pub fn epoch(&self) -> u32 {
        self.link.number
    }

    /// Each station's role, by id.
    pub fn roles(&self) -> &[Role] {
        &self.roles
    }

    /// Whether `id` is a rover of this epoch.
    pub fn is_rover(&self, id: StationId) -> bool {
        self.roles.get(usize::from(id)) == Some(&Role::Rover)
    }

    /// The number of rovers.
    pub fn rovers(&self) -> usize {
        self.rovers
    }

    /// The votes that decide a run. Any two quorums share more than 5% of the voters, so
    /// that many disks may be lost between two committed runs.
    pub fn quorum(&self) -> usize {
        self.link.electorate().quorum.into()
    }

    /// Whether station `id` saves proposals in order to vote: a fixed station on a fence, and otherwise a rover.
    /// Its vote counts if it [is among](Epoch::is_among) a proposal's voters.
    pub fn may_vote(&self, id: StationId) -> bool {
        match self.fence {
            Some(_) => self.index_of(id).is_some(),
            None => self.is_rover(id),
        }
    }

    /// What the fleet computes.
    pub fn algorithm(&self) -> &dyn Algorithm {
        &*self.algorithm
    }

    /// The algorithm's fields.
    pub fn fields(&self) -> &[Field] {
        &self.fields
    }

    pub(crate) fn needs(&self) -> &Needs {
        &self.needs
    }

    /// A hash of the class, the epoch, the algorithm and the fence. It holds no secret. Stations
    /// whose fingerprints differ cannot read each other's frames.
    pub fn fingerprint(&self) -> [u8; 32] {
        self.fingerprint
    }

    /// Goes into the frame key, so that stations which differ in anything cannot mislead each other.
    pub(crate) fn binding(&self) -> &[u8; 32] {
        &self.binding
    }
}

fn indices(layout: &Layout, roles: &[Role]) -> Result<Indices, FleetError> {
    let mut indices = vec![None; roles.len()];
    for (index, station) in (0..).zip(&layout.fence().stations) {
        match roles.get(usize::from(station.id)) {
            Some(Role::Relay | Role::Rover) => indices[usize::from(station.id)] = Some(index),
            _ => return Err(FleetError::NotARelay(station.id)),
        }
    }
    match (roles.iter().zip(&indices)).position(|it| it == (&Role::Relay, &None)) {
        Some(id) => Err(FleetError::NotARelay(id as StationId)),
        None => {
            let first = indices.iter().take_while(|it| it.is_none()).count();
            Ok((first, indices[first..].into()))
        }
    }
}

pub(crate) fn hash(value: &impl serde::Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_allocvec(value).expect("plain data")).into()
}

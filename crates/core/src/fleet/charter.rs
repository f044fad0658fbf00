//! A roster as it travels, and the fleet that follows from it.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::chain::{Electorate, Epoch, Membership, Start};
use crate::fence::timetable::Layout;
use crate::{Algorithm, Class, Field, Fleet, FleetError, Role, Run, StationId};

/// All that a station needs of one epoch's roster. The daemon's `Roster` explains the fields.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Charter {
    pub epoch: u32,
    pub issued_ms: u64,
    #[serde(rename = "first_run")]
    pub not_before: Run,
    pub shift_ns: i64,
    pub offset_ns: i64,
    pub season: u32,
    pub floor: Electorate,
    pub class: Class,
    pub algorithms: Vec<String>,
    pub plain_fields: Vec<String>,
    pub kept_fields: Vec<Field>,
    pub has_unknown_past: bool,
    /// Each with the number of ids in a row that have it.
    pub stations: Vec<((Role, Membership), usize)>,
    /// [`Epoch::fixed`]. It follows from the fence and the trailer, and a rover that roams needs none.
    #[serde(skip)]
    pub fixed: Vec<(StationId, Membership)>,
}

impl Charter {
    /// The role and membership of each id.
    pub fn ids(&self) -> impl Iterator<Item = &(Role, Membership)> {
        (self.stations.iter()).flat_map(|(it, count)| core::iter::repeat_n(it, *count))
    }

    /// All of it that bears on consensus.
    pub fn link(&self) -> Epoch {
        let period_ns = self.class.period_ns();
        let membership =
            |(role, it): &(Role, Membership)| (*role == Role::Rover).then(|| it.clone());
        Epoch {
            number: self.epoch,
            start: Start::new(self.not_before, self.shift_ns - self.offset_ns, period_ns),
            season: self.season,
            floor: self.floor,
            rovers: self.ids().map(membership).collect(),
            fixed: self.fixed.clone(),
        }
    }

    /// The fleet inside any `fence`.
    pub fn fleet(
        &self,
        algorithm: Arc<dyn Algorithm>,
        fence: Option<Arc<Layout>>,
    ) -> Result<Arc<Fleet>, FleetError> {
        let (class, roles) = (self.class.clone(), self.ids().map(|it| it.0).collect());
        let fleet = match fence {
            Some(fence) => Fleet::fenced(class, self.epoch, roles, algorithm, fence),
            None => Fleet::new(class, self.epoch, roles, algorithm),
        };
        let fleet = fleet?.in_epoch(self.link());
        Ok(match self.has_unknown_past {
            true => fleet.with_unknown_past(),
            false => fleet,
        })
    }
}

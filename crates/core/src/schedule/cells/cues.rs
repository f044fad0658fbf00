//! The gate: whether and where a rover may speak, from its fix and from what it has heard.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::{FenceMap, Place};

/// All of what a rover has heard that bears on one block's plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cues {
    /// The block that they are for. In any other, the rover is silent.
    pub block: u64,
    /// This start's salt, so that two copies of a rover toss different coins.
    pub salt: u64,
    /// The relays known to have answered the latest roll call, by index and ascending.
    pub up: Vec<usize>,
    /// Those of them that the rover heard itself, ascending, each with the salt of its draws.
    pub heard: Vec<(usize, u64)>,
    /// Whether it offers its entry, in each cell where it has no seat.
    pub contends: bool,
    /// The seats in which it has something to say in this block.
    pub seats: Vec<Seat>,
    /// Whether it needs what the relays say in this block's turns.
    pub listens: bool,
    /// How many of the next blocks will have this one's plan, whatever it hears meanwhile.
    pub repeats: u32,
}

/// Slots of one cell that its listener has given to one rover, for one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seat {
    /// The listener's index.
    pub listener: usize,
    /// Its place in the vote, from 0.
    pub number: usize,
    /// Whether the cell's parcels are this rover's too.
    pub has_parcels: bool,
}

/// Whether a station's fix lets it transmit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Gate {
    /// It does.
    Open,
    /// The rover has no fix within the fence's bound on errors.
    NoFix,
    /// It heard no relay answer the roll call.
    NoRollCall,
    /// The relays that it heard are not those that stand round its fix.
    Contradicted,
    /// No cell hides a rover at its fix, with the relays that are up.
    NotServed,
    /// The relay is not at its place.
    Moved,
}

impl Gate {
    /// The gate of the station at `index` in the fence. A relay needs no fix, but heeds one.
    pub fn of_relay(map: &FenceMap, index: usize, fix: Option<Place>) -> Gate {
        let fence = map.fence();
        let tolerance_m = 1.001 * (fence.fix_error_m + fence.survey_error_m);
        match fix.is_none_or(|fix| fix.distance(map.place(index)) <= tolerance_m) {
            true => Gate::Open,
            false => Gate::Moved,
        }
    }
}

impl Cues {
    /// The gate of a rover with this fix.
    pub fn gate(&self, map: &FenceMap, fix: Option<Place>) -> Gate {
        self.cells(map, fix).err().unwrap_or(Gate::Open)
    }

    /// The listeners that a rover with this fix may speak to, each with the range at which it must.
    pub fn cells(&self, map: &FenceMap, fix: Option<Place>) -> Result<Vec<(usize, u16)>, Gate> {
        let fix = fix.ok_or(Gate::NoFix)?;
        if self.heard.is_empty() {
            return Err(Gate::NoRollCall);
        }
        if self.contradict(map, fix) {
            return Err(Gate::Contradicted);
        }
        let is_up = |relay| self.up.binary_search(&relay).is_ok();
        let range = |listener| Some((listener, map.speaking_range(listener, fix, is_up)?));
        let cells = Vec::from_iter(map.listeners_for(fix).into_iter().filter_map(range));
        Some(cells)
            .filter(|it| !it.is_empty())
            .ok_or(Gate::NotServed)
    }

    /// The salt of a listener's draws. A rover that has not heard it cannot contend in that cell.
    pub(super) fn salt_of(&self, listener: usize) -> Option<u64> {
        Some(self.heard.iter().find(|it| it.0 == listener)?.1)
    }

    /// Whether the rover heard a relay that is out of range of `fix`.
    fn contradict(&self, map: &FenceMap, fix: Place) -> bool {
        let within_reach = map.within_reach(fix);
        (self.heard.iter()).any(|(relay, _)| within_reach.binary_search(relay).is_err())
    }
}

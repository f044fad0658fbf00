//! Gives each relay of a fence its spares.

use anyhow::Result;
use quiet_mesh_core::{MAX_SPARES, MAX_STATIONS, Place, Role, StationId};

use super::FenceDuty;
use crate::Scenario;

impl Scenario {
    /// The spares' ids, ascending.
    pub fn spares(&self) -> Vec<StationId> {
        let spares = (0..).zip(&self.stations).filter(|it| it.1.is_spare());
        spares.map(|it| it.0).collect()
    }

    /// The spares that stand at `place`.
    pub fn spares_at(&self, place: Place) -> impl Iterator<Item = StationId> {
        let there = (0..)
            .zip(&self.stations)
            .filter(move |it| it.1.place == place);
        there.filter(|it| it.1.is_spare()).map(|it| it.0)
    }

    /// Puts spares at each relay's place, as many as the settings ask for and the roster has room for.
    /// One that is no longer needed where it stands goes to a place that lacks one, or retires.
    pub fn staff_spares(&mut self) -> Result<()> {
        let wanted = self.relays.spares.unwrap_or(MAX_SPARES);
        let mut left = self.spares();
        // Every relay gets its first before any gets its second.
        let places = Vec::from_iter(self.walking_order().into_iter().map(|it| it.1.place));
        let mut open: Vec<Place> = places.repeat(wanted);
        open.retain(|&place| {
            let is_there = |&id: &_| self.stations[usize::from(id)].place == place;
            let there = left.iter().position(is_there);
            there.map(|at| left.remove(at)).is_none()
        });
        let mut left = left.into_iter();
        for place in open {
            if let Some(id) = left.next() {
                self.stations[usize::from(id)].place = place;
            } else if self.stations.len() < MAX_STATIONS {
                self.add_stations(Role::Relay, &[place]);
                self.stations.last_mut().expect("one was added").duty = Some(FenceDuty::Spare);
            }
        }
        left.for_each(|id| self.stations[usize::from(id)].leave_fence());
        self.fit_fence()
    }
}

//! Stations by name.

use quiet_mesh_client::RosterEntry;
use quiet_mesh_core::{NotOneStation, Role, StationId, find_station};

use crate::commands::terminal::quoted;

pub(super) struct Names(pub Vec<RosterEntry>);

impl Names {
    pub fn are_given(&self) -> bool {
        self.0.iter().any(|it| it.name.is_some())
    }

    pub fn of(&self, id: StationId) -> Option<&str> {
        self.0.get(usize::from(id))?.name.as_deref()
    }

    /// The id, and any name.
    pub fn label(&self, id: StationId) -> String {
        (self.of(id)).map_or(id.to_string(), |name| format!("{id} {}", quoted(name)))
    }

    /// The station that has this id, or the rover that has this name.
    pub fn find(&self, text: &str) -> Result<StationId, NotOneStation> {
        let stations = self.0.iter();
        let named = stations.map(|it| {
            (
                it.station,
                it.name.as_deref().filter(|_| it.role == Role::Rover),
            )
        });
        find_station(text, named)
    }
}

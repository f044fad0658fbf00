//! Stations by name.

use anyhow::{Result, bail};
use quiet_mesh_client::RosterEntry;
use quiet_mesh_core::{Role, StationId};

pub(super) struct Names(pub Vec<RosterEntry>);

impl Names {
    pub fn are_given(&self) -> bool {
        self.0.iter().any(|it| it.name.is_some())
    }

    pub fn rovers(&self) -> usize {
        self.0.iter().filter(|it| it.role == Role::Rover).count()
    }

    pub fn of(&self, id: StationId) -> Option<&str> {
        self.0.get(usize::from(id))?.name.as_deref()
    }

    /// The id, and any name.
    pub fn label(&self, id: StationId) -> String {
        (self.of(id)).map_or(id.to_string(), |name| format!("{id} {name:?}"))
    }

    /// The rover that has this name, or else this id.
    pub fn find(&self, text: &str) -> Result<StationId> {
        let is_named =
            |it: &&RosterEntry| it.role == Role::Rover && self.of(it.station) == Some(text);
        let named = Vec::from_iter(self.0.iter().filter(is_named).map(|it| it.station));
        let id = text.strip_prefix('#').unwrap_or(text).parse::<StationId>();
        match (&named[..], id) {
            ([], Ok(id)) => Ok(id),
            ([], Err(_)) => bail!("no rover is called {text:?}"),
            (&[named], Ok(id)) if named != id && usize::from(id) < self.0.len() => {
                bail!("{text:?} is the name of rover {named}, and an id too: say #{named} or #{id}")
            }
            (&[named], _) => Ok(named),
            (named, _) => bail!("rovers {named:?} are all called {text:?}: give an id"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_could_mean_two_rovers_is_refused() {
        let entry = |(station, name): (_, &str)| RosterEntry {
            station,
            name: Some(name.to_owned()),
            role: Role::Rover,
        };
        let names = Names(
            (0..)
                .zip(["Ada", "2", "700", "Bo", "Bo"])
                .map(entry)
                .collect(),
        );
        let found = ["Ada", "3", "700", "#2", "2", "Bo", "Cy"].map(|it| names.find(it).ok());
        assert_eq!(
            found,
            [Some(0), Some(3), Some(2), Some(2), None, None, None]
        );
    }
}

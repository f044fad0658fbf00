//! The stations' names, in the operator's folders and the rovers'. They do not go over the air, and no key
//! depends on them.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use quiet_mesh_core::{Catalog, Role, StationId};
use serde::{Deserialize, Serialize};

use super::Roster;
use super::epochs::Epochs;
use super::identity::Card;
use crate::folder::{NAMES_FILE, create_private_file, replace_file};
use crate::{Folder, first_run};

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Names {
    /// By id, while no id has had two.
    First(Vec<Option<String>>),
    Later {
        names: Vec<Option<String>>,
        /// As in the [`Roster`] that they are from.
        renamed: Vec<(StationId, u32)>,
    },
}

impl Roster {
    /// Writes any names to a new `folder`.
    pub(super) fn write_names(&self, folder: &Path) -> io::Result<()> {
        let (names, renamed) = (self.names.clone(), Vec::from_iter(self.renamed.clone()));
        let names = match renamed.is_empty() {
            _ if names.is_empty() => return Ok(()),
            true => Names::First(names),
            false => Names::Later { names, renamed },
        };
        create_private_file(&folder.join(NAMES_FILE), &serde_json::to_vec(&names)?).map(drop)
    }
}

impl Folder {
    /// The names by id that still hold under `roster`. One that its id has lost would send an order astray.
    pub(crate) fn names(&self, roster: &Roster) -> Vec<Option<String>> {
        let text = fs::read(self.path().join(NAMES_FILE)).unwrap_or_default();
        let (names, renamed) = match serde_json::from_slice(&text) {
            Ok(Names::First(names)) => (names, BTreeMap::new()),
            Ok(Names::Later { names, renamed }) => (names, BTreeMap::from_iter(renamed)),
            Err(_) => return Vec::new(),
        };
        let holds = |id| renamed.get(&id) == roster.renamed.get(&id);
        ((0..)
            .zip(names)
            .map(|(id, name)| name.filter(|_| holds(id))))
        .collect()
    }

    /// The name on a station's `card`, unless it has been renamed since it joined.
    pub(crate) fn own_name(&self, card: &Card) -> Option<String> {
        let (roster, id) = (&card.roster, card.station);
        match roster.renamed.get(&id) > Some(&roster.joined_in(id)) {
            true => self.names(roster).get(usize::from(id))?.clone(),
            false => card.name.clone(),
        }
    }

    /// Takes the note of the fleet's first run that the folder `from` has, and if this is a rover's, any
    /// names. That folder is a later epoch's, or this station's in it.
    pub fn take_names(&self, from: &Path, catalog: &Catalog) -> Result<()> {
        // The lock keeps another command from writing these files, and a station from erasing the epoch that is read.
        let epochs = Epochs::lock(self, catalog)?;
        first_run::note(self.path(), first_run::known(from, None))?;
        match fs::read(from.join(NAMES_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            _ if epochs.in_force.role() != Role::Rover => Ok(()),
            names => Ok(replace_file(&self.path().join(NAMES_FILE), &names?)?),
        }
    }
}

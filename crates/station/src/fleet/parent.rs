//! The epoch that a change is made on, as a station or the operator's folders have it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Catalog, Keys, LEAVES, Run, Site, abridge};

use super::announcement::OperatorKey;
use super::given::Given;
use super::old_history::OldHistory;
use super::operator::OperatorFolder;
use super::roster::Roster;
use super::succession::RosterChanges;
use super::turn::{Turn, erase_unfinished};
use super::{Identity, epochs};
use crate::{Folder, first_run};

/// The folder that the operator has named, and the same fleet's in it, around it and beside it.
pub struct OperatorFolders {
    named: PathBuf,
    /// From the oldest. Of several copies, the one that belongs with the named folder is last.
    all: Vec<OperatorFolder>,
    history: OldHistory,
}

/// All that the next epoch is made from, but for its scenario.
pub struct Parent {
    /// With the names that are known.
    pub roster: Roster,
    /// The site of a fleet on apertures.
    pub site: Option<Site>,
    /// Empty if it went by hand.
    pub announcement: Vec<u8>,
    /// The fleet's first run, if that is known.
    pub(super) began: Option<Run>,
    given: Given,
    /// The folder that notes what is given.
    home: PathBuf,
    /// Those that should have its operator key, from the latest.
    with_key: Vec<OperatorFolder>,
    /// Those of a rover with its row key, if the operator key is lost.
    pub(super) rovers_keys: Option<Keys>,
    /// Why no announcement can follow it.
    obstacle: Option<String>,
}

impl OperatorFolders {
    /// Those of the fleet that has a folder, or a roster's file, at `path`.
    pub fn around(path: &Path) -> Result<Self> {
        let named = OperatorFolder::glance(path)?;
        let home = fs::canonicalize(named.path())?;
        let mut seen = BTreeSet::new();
        let mut of_fleet = |places: Vec<PathBuf>| {
            let new = (places.into_iter().filter(|it| OperatorFolder::is_at(it)))
                .filter(|it| fs::canonicalize(it).is_ok_and(|it| seen.insert(it)));
            let folders = new.filter_map(|it| OperatorFolder::glance(&it).ok());
            Vec::from_iter(folders.filter(|it| it.roster.fleet_id == named.roster.fleet_id))
        };
        let mut all = of_fleet(near(named.path(), &home));
        let history = OldHistory::read(all.iter().map(OperatorFolder::path));
        all.extend(of_fleet(history.places().collect()));
        // Where two have one epoch, the first that was found is to come last.
        all.reverse();
        all.sort_by_key(|it| it.roster.serial());
        Ok(OperatorFolders {
            named: named.path().into(),
            all,
            history,
        })
    }

    /// The one that the operator has named.
    pub fn named(&self) -> &Path {
        &self.named
    }

    /// From the oldest. Their rosters have no fences.
    pub fn all(&self) -> &[OperatorFolder] {
        &self.all
    }

    /// Those that `epoch` is, or descends from, from the latest.
    pub fn line_of<'a>(&'a self, epoch: &Roster) -> impl Iterator<Item = &'a OperatorFolder> {
        self.all.iter().rev().filter(|it| epoch.follows(&it.roster))
    }

    /// Waits for any other command on this fleet, erases what an interrupted one has left, and reads the
    /// folders again.
    pub fn take_turn(&mut self) -> Result<Turn> {
        let oldest = self.all.first().map(|it| it.roster.serial());
        let oldest = (self.all.iter()).filter(|it| Some(it.roster.serial()) == oldest);
        let oldest: BTreeSet<_> =
            (oldest.map(|it| fs::canonicalize(it.path()))).collect::<Result<_, _>>()?;
        let turn = Turn::in_folders(oldest.iter().map(PathBuf::as_path))?;
        *self = Self::around(&self.named)?;
        let fleet_id = self.all.first().and_then(|it| it.roster.fleet_id.as_ref());
        for place in near(&self.named, &fs::canonicalize(&self.named)?) {
            erase_unfinished(&place, fleet_id)?;
        }
        Ok(turn)
    }

    /// An `epoch` that a `station`'s folder has the keys of.
    pub fn parent_at(&self, station: &Folder, epoch: u32, catalog: &Catalog) -> Result<Parent> {
        let identity = Identity::load(&station.epoch(epoch), catalog)?;
        let (announcement, mut roster) = (identity.announcement, identity.card.roster);
        let heard = station.names(&roster);
        let name = |id| {
            let has_it =
                |it: &&OperatorFolder| it.roster.renamed.get(&id) == roster.renamed.get(&id);
            let kept = (self.line_of(&roster).filter(has_it)).find_map(|it| it.roster.name(id));
            (kept.map(str::to_owned)).or_else(|| heard.get(usize::from(id))?.clone())
        };
        let names = Vec::from_iter(roster.ids().map(name));
        roster = roster.named(names);
        let began = first_run::known(station.path(), Some(&roster));
        Ok(self.parent(roster, identity.site, announcement, began))
    }

    /// The epoch of one of these folders.
    pub fn parent_in(&self, folder: &OperatorFolder) -> Result<Parent> {
        let announcement = folder.announcement().map(fs::read).transpose()?;
        let (roster, site) = (folder.roster.clone(), folder.site()?);
        Ok(self.parent(roster, site, announcement.unwrap_or_default(), None))
    }

    fn parent(
        &self,
        mut roster: Roster,
        site: Option<Site>,
        announcement: Vec<u8>,
        began: Option<Run>,
    ) -> Parent {
        let mut given = Given::default();
        for folder in &self.all {
            given.read(folder.path());
            given.add(&folder.roster);
        }
        self.history.add_to(&mut given);
        let has_key = |it: &&OperatorFolder| it.roster.has_operator_key_of(&roster);
        let with_key = Vec::from_iter(self.all.iter().rev().filter(has_key).cloned());
        let mut obstacle = None;
        if !roster.ledger.is_whole() {
            obstacle = self.restore_tree(&mut roster, &with_key, &mut given).err();
            self.history.complete(&mut roster, &mut given);
        }
        let noted = |it: &OperatorFolder| first_run::known(it.path(), Some(&it.roster));
        Parent {
            began: began.or_else(|| self.all.iter().find_map(noted)),
            obstacle: obstacle.map(|it| it.to_string()),
            home: self.named.clone(),
            roster,
            site,
            announcement,
            given,
            with_key,
            rovers_keys: None,
        }
    }

    /// Gives `parent`, which an earlier release made, the key tree that only its own folder has. An older one
    /// serves if it knows the leaf of every station.
    fn restore_tree(
        &self,
        parent: &mut Roster,
        with_key: &[OperatorFolder],
        given: &mut Given,
    ) -> Result<()> {
        let known = with_key.iter().find(|it| parent.follows(&it.roster));
        let known = &known.context("an earlier release made the epoch in force, and these folders have neither it nor one before it: use a copy that has, or go by hand with `provision --after --via`")?.roster;
        parent.ledger.take_tree(&known.ledger);
        parent.ledger.replaced.clone_from(&known.ledger.replaced);
        if known.serial() != parent.serial() {
            let later = parent.joined.iter().filter(|it| *it.1 > known.epoch);
            let unknown = Vec::from_iter(later.map(|(&id, &epoch)| (id, epoch)));
            parent.ledger.replaced.extend(unknown.iter().copied());
            if !unknown.is_empty() {
                bail!(
                    "an earlier release made epoch {}, and only its folder has the key tree's places of stations {:?}: make this change from a copy that has that folder, or by hand with `provision --after --via`. Any copy can make the changes after it",
                    parent.epoch,
                    Vec::from_iter(unknown.iter().map(|it| it.0))
                );
            }
            // The epochs between may have replaced any key but a leaf's, and given any of the next leaves.
            (parent.ledger.readers, parent.ledger.moved) = (None, None);
            let unused = known.unused_leaf().midpoint(LEAVES);
            let ids = parent.ids();
            let leaves = ids.map(|id| {
                if known.has(id) {
                    known.leaf(id)
                } else {
                    unused
                }
            });
            parent.ledger.set_leaves(&Vec::from_iter(leaves));
            given.spend_leaves(parent, unused + 1);
        }
        if self.history.may_have_twins(parent) {
            bail!(
                "an earlier release may have given the keys of hardware that joined over the air to other hardware too: carry this epoch by hand"
            );
        }
        Ok(())
    }
}

impl Parent {
    /// Makes `next` a child of this epoch.
    pub fn followed_by(
        &self,
        mut next: Roster,
        changes: &RosterChanges,
        catalog: &Catalog,
    ) -> Result<Roster> {
        let rovers = next.class.rovers();
        next.count_retired_relays(&self.roster);
        if next.class.rovers() != rovers {
            next.class.fit(&*next.algorithm(catalog)?);
        }
        next.keep_fields(&self.roster, catalog)?;
        next.after_all(&self.roster, changes, &self.given)
    }

    /// Whether the next epoch can open the table that the relays hold. With no operator key that takes the row key
    /// from a rover's folder: the `given` one, or any among the operator's `folders`.
    pub fn find_row_key(
        &mut self,
        given: Option<&Folder>,
        folders: &OperatorFolders,
        catalog: &Catalog,
    ) -> bool {
        if self.roster.fence.is_none() || self.key().is_ok() {
            return true;
        }
        let parent = &self.roster;
        let keys_in = |folder: Folder| {
            let identity = epochs::current(&folder, catalog).ok()?;
            let own = &identity.card.roster;
            let has_it = own.has_operator_key_of(parent)
                && own.table_history.has_key_of(&parent.table_history)
                && identity.fleet.is_rover(identity.id());
            has_it.then(|| Some(identity.open_keys().ok()?.1))?
        };
        let entries = (folders.all.iter())
            .flat_map(|it| fs::read_dir(it.path()))
            .flatten()
            .flatten();
        let kept = entries.map(|it| Folder::new(it.path()));
        self.rovers_keys = given.cloned().into_iter().chain(kept).find_map(keys_in);
        self.rovers_keys.is_some()
    }

    /// Has the next epoch take no number or leaf that a `rival` has.
    pub fn outrank(&mut self, rival: &Roster) {
        self.given.add(rival);
    }

    /// The bytes that the air carries of a child's `whole` announcement.
    pub fn abridged(&self, whole: &[u8]) -> Vec<u8> {
        abridge(
            whole,
            &self
                .roster
                .charter()
                .common_text(&self.announcement, &self.roster.table_history),
        )
    }

    pub(super) fn key(&self) -> Result<OperatorKey> {
        let mut keys = self.with_key.iter().map(OperatorFolder::key);
        let first = keys.next().with_context(|| {
            format!(
                "an epoch by hand has given the fleet a new operator key, which {} lacks: use that epoch's folder, or a later one. If those are lost, make another by hand with `provision --after --via`",
                self.home.display()
            )
        })?;
        if let Some(obstacle) = &self.obstacle {
            bail!("{obstacle}");
        }
        first.or_else(|error| keys.find_map(Result::ok).ok_or(error))
    }

    /// Notes, for good, what its `child` takes.
    pub(super) fn note(&self, child: &Roster) -> Result<()> {
        let mut given = self.given.clone();
        given.add(child);
        given.write(&self.home).with_context(|| {
            let home = self.home.display();
            format!("cannot record the new epoch in {home}, which must be writable")
        })
    }
}

/// The `folder`, what is in it, the one around it, and what is in that. `whole` is its canonical path.
fn near(folder: &Path, whole: &Path) -> Vec<PathBuf> {
    let with_entries = |folder: &Path| {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let entries = BTreeSet::from_iter(entries.map(|it| it.path()));
        [folder.to_owned()].into_iter().chain(entries)
    };
    let folders = [folder].into_iter().chain(whole.parent());
    folders.flat_map(with_entries).collect()
}

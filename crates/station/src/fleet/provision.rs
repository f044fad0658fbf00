//! Makes an epoch's keys, and the folders and the announcement that carry them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{
    Fork, Keys, LEAVES, ParentsKey, Ratchet, Role, Salts, ScheduleKind, Site, StationId,
    insecure_secret, operator_secret,
};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::announcement::OperatorKey;
use super::courier::AWAITED;
use super::fresh_ratchet;
use super::identity::{self, ANNOUNCEMENT, Card, Extras, OWNER, RECIPIENT};
use super::ledger::Ledger;
use super::operator::{CAMP_KEY, OPERATOR_KEY, OperatorFolder};
use super::parent::{OperatorFolders, Parent};
use super::roster::{FORMAT, Roster};
use super::succession::RosterChanges;
use super::turn::NewEpoch;
use crate::folder::{create_private_file, replace_file};
use crate::{Folder, first_run};

/// In the mark of a station that has never started: its first start draws no randomness.
pub(crate) const SEEDED: &str = "seeded";

/// Where an epoch's keys come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secret {
    /// The operating system.
    Random,
    /// A seed, so that a stand-in's frames are the simulator's. Whoever knows it has the keys.
    Insecure {
        /// The seed.
        seed: u64,
    },
}

/// An epoch on its way to the disk.
struct Draft {
    roster: Roster,
    operator: OperatorKey,
    keys: Keys,
    key_id: String,
    is_seeded: bool,
    /// Whether it gives a fence to a fleet that has none.
    is_first_fence: bool,
    /// The files that the operator and every station get.
    shared: Extras<Vec<u8>>,
}

/// Makes an epoch that is carried by hand: a [`Folder::of`] each station that is not retired, and
/// the [`OperatorFolder`], in `out`, which must be new or empty. The operator key is new too.
///
/// The keys follow from `secret`, which is written nowhere. Only apertures use the `site`. Nothing
/// is synced here: a station syncs its identity when it starts.
pub fn provision(out: &Path, roster: &Roster, site: Option<&Site>, secret: Secret) -> Result<()> {
    NewEpoch::by_hand(out, None, roster, site, secret)?.finish()
}

impl NewEpoch {
    /// Begins what [`provision`] does. Any `parent` is [followed by](Parent::followed_by) `roster`.
    pub fn by_hand(
        out: &Path,
        parent: Option<&Parent>,
        roster: &Roster,
        site: Option<&Site>,
        secret: Secret,
    ) -> Result<Self> {
        let mut draft = Draft::new(roster, site, secret)?;
        parent.inspect(|it| draft.follow_rows_of(it));
        draft.write(out, parent, roster.ids().collect())
    }

    /// Begins what [`announce`] does.
    pub fn over_the_air(
        out: &Path,
        (parent, changes): (&Parent, &RosterChanges),
        roster: &Roster,
        site: Option<&Site>,
        secret: Secret,
    ) -> Result<Self> {
        let draft = announced(parent, roster, site, secret, changes)?;
        draft.write(out, Some(parent), roster.new_hardware())
    }
}

/// Makes an epoch that goes over the air, in `out`: the [`OperatorFolder`] with its announcement,
/// and folders for new hardware alone. That is the stations that are added, reinstated or
/// replaced, and their ids are returned. `roster` comes [after](Roster::after) that of `last`.
pub fn announce(
    out: &Path,
    last: &OperatorFolder,
    roster: &Roster,
    site: Option<&Site>,
    secret: Secret,
    changes: &RosterChanges,
) -> Result<Vec<StationId>> {
    let parent = OperatorFolders::around(last.path())?.parent_in(last)?;
    NewEpoch::over_the_air(out, (&parent, changes), roster, site, secret)?.finish()?;
    Ok(roster.new_hardware())
}

/// An announcement like the one that [`announce`] would make. It writes nothing.
pub fn trial_announcement(
    parent: &Parent,
    roster: &Roster,
    site: Option<&Site>,
    changes: &RosterChanges,
) -> Result<Vec<u8>> {
    Ok(announced(parent, roster, site, Secret::Random, changes)?.shared[ANNOUNCEMENT].clone())
}

fn announced(
    parent: &Parent,
    roster: &Roster,
    site: Option<&Site>,
    secret: Secret,
    changes: &RosterChanges,
) -> Result<Draft> {
    let last = &parent.roster;
    ensure!(
        last.lost_cover().is_none(),
        "this fleet's stations are silent, so they cannot pass an announcement on: carry this epoch by hand"
    );
    // An epoch by hand puts each station at its id, and a leaf beyond the tree has the keys of one within it.
    ensure!(
        [last, roster]
            .iter()
            .all(|it| it.class.stations <= usize::from(LEAVES)),
        "the key tree has room for {LEAVES} stations, and beyond that two would share a key: carry this epoch by hand"
    );
    let mut draft = Draft::new(roster, site, secret)?;
    (draft.operator, draft.roster.has_ratchet) = (parent.key()?, last.has_ratchet);
    draft.roster.has_report_keys = last.has_report_keys;
    draft.roster.camp = draft.operator.camp_for(&roster.class);
    draft.keys = draft.keys.under(&draft.operator.0);
    draft.follow_rows_of(parent);
    draft.is_first_fence = last.fence.is_none() && roster.fence.is_some();
    let site = site.filter(|_| roster.class.schedule == ScheduleKind::Apertures);
    let (terrain, last_terrain) = (roster.terrain(site), last.terrain(parent.site.as_ref()));
    let ledger = &mut draft.roster.ledger;
    let own = (terrain != last_terrain).then(|| terrain.moved_since(&last_terrain).collect());
    // Nothing proves that every station has the earlier moves, and rovers must not bear on the length.
    ledger.moved = (last.ledger.moved.iter())
        .chain(&own)
        .cloned()
        .reduce(|a, b| &a | &b);
    // Whatever hardware had a leaf may be in a rival's hands, so no leaf is given twice.
    ledger.leaves_given = roster.ledger.leaves_given;
    let mut unused = ledger.leaves_given..LEAVES;
    let leaf = |id| match last.has(id) && roster.joined.get(&id) != Some(&roster.epoch) {
        true => Some(last.leaf(id)),
        false => unused.next(),
    };
    let leaves: Option<Vec<_>> = roster.ids().map(leaf).collect();
    ledger.set_leaves(&leaves.context("the key tree is full: carry this epoch by hand")?);
    draft.roster.lineage.clone_from(&last.lineage);
    draft.roster.take_readers(last, changes.aired);
    let secrets = (&draft.keys, site.map(|site| &site.secret));
    let announcement =
        (draft.operator).announce(&draft.roster, &terrain, &draft.key_id, secrets)?;
    draft.shared.insert(ANNOUNCEMENT, announcement);
    Ok(draft)
}

impl Draft {
    fn new(roster: &Roster, site: Option<&Site>, source: Secret) -> Result<Self> {
        roster.class.validate()?;
        ensure!(
            roster.class.reports == 0 || roster.fence.is_some(),
            "reports need a fence: lay one with `plan --out`, or take `reports` out of scenario.toml"
        );
        let is_on_apertures = roster.class.schedule == ScheduleKind::Apertures;
        let site = is_on_apertures.then(|| site.context("apertures need a ground"));
        let site = site.transpose()?;
        site.map_or(Ok(()), Site::validate)?;
        let shared = identity::place_files(roster, site)?;
        let secret = match source {
            Secret::Random => random_secret()?,
            Secret::Insecure { seed } => Zeroizing::new(insecure_secret(seed)),
        };
        let operator = OperatorKey(Zeroizing::new(operator_secret(&secret)));
        let key_id = identity::id_of(&secret);
        let mut roster = roster.clone();
        roster.class.state();
        roster.note_checks(None);
        roster.fleet_id.get_or_insert_with(|| key_id.clone());
        (roster.format, roster.lineage) = (FORMAT, Some(key_id.clone()));
        (roster.has_ratchet, roster.camp) = (true, operator.camp_for(&roster.class));
        roster.has_report_keys = true;
        roster.ledger.take_tree(&Ledger::default());
        roster.salts = Salts::default();
        roster.ledger.readers = Some(roster.readers());
        if !roster.ledger.is_whole() {
            roster.ledger.set_roles(&roster.roles());
        }
        // A station follows the clock from the deadline before its first run, to take inputs.
        let keys = Keys::new(&secret, roster.not_before.saturating_sub(1));
        Ok(Draft {
            keys: if roster.fence.is_some() {
                keys
            } else {
                keys.unfenced()
            },
            is_seeded: source != Secret::Random,
            is_first_fence: false,
            roster,
            operator,
            key_id,
            shared,
        })
    }

    /// Lets its rovers open the rows that the relays hold, and no rover that it shuts out any later ones.
    fn follow_rows_of(&mut self, parent: &Parent) {
        let (last, old) = (&parent.roster, parent.key().ok());
        let links = [last, &self.roster].map(Roster::link);
        let (history, new) = (&mut self.roster.table_history, &*self.operator.0);
        let old = (old.as_ref().map(|it| ParentsKey::Operator(&it.0)))
            .or(parent.rovers_keys.as_ref().map(ParentsKey::Rover));
        history.follow(&last.table_history, links.each_ref(), (old, new));
        self.keys = self.keys.clone().with_row_key(new, history);
        self.roster.note_checks(Some(last));
    }

    fn write(
        &self,
        out: &Path,
        parent: Option<&Parent>,
        stations: Vec<StationId>,
    ) -> Result<NewEpoch> {
        let roster = Roster {
            operator_key_id: Some(identity::id_of(&self.operator.0)),
            ..self.roster.clone()
        };
        let new = NewEpoch::begin(out, roster)?;
        parent.iter().try_for_each(|it| it.note(&self.roster))?;
        let cannot_write = || format!("cannot write to {}", out.display());
        let write = || -> Result<()> {
            let for_stations = self.roster.for_stations();
            self.roster.write_names(out)?;
            let first = Some(self.roster.not_before).filter(|_| self.roster.epoch == 0);
            let began = parent.map_or(first, |it| it.began);
            first_run::note_in_new(out, began)?;
            let (readers, tree) = (self.roster.readers(), self.operator.tree(&self.roster));
            let [rovers, relays] = [Role::Rover, Role::Relay].map(|it| readers.forks(&tree, it));
            stations.into_par_iter().try_for_each(|id| {
                let folder = Folder::of(out, id);
                match self.roster.role(id) {
                    Role::Retired => return Ok(()),
                    Role::Relay => self.write_station(&folder, id, &relays, &for_stations)?,
                    Role::Rover => {
                        self.write_station(&folder, id, &rovers, &for_stations)?;
                        self.roster.write_names(folder.path())?;
                        // No other folder has had a new id, so its rover has no row or orders to recover.
                        if parent.is_some_and(|it| !it.roster.has(id)) {
                            create_private_file(&folder.never_started(), &[])?;
                        }
                    }
                }
                anyhow::Ok(first_run::note_in_new(folder.path(), began)?)
            })?;
            for (name, content) in &self.shared {
                create_private_file(&out.join(name), content)?;
            }
            if let Some(it) = self
                .shared
                .get(ANNOUNCEMENT)
                .filter(|_| self.roster.has_ratchet)
            {
                let content = fresh_ratchet::content(&self.operator, &self.roster, it);
                create_private_file(&out.join(fresh_ratchet::FILE), &content)?;
            }
            create_private_file(&out.join(OPERATOR_KEY), &*self.operator.0)?;
            if self.roster.camp.is_some() {
                create_private_file(&out.join(CAMP_KEY), &*self.operator.camp_key())?;
                self.give_fleet_its_camp_key(out)?;
            }
            Ok(())
        };
        write().with_context(cannot_write).map(|()| new)
    }

    /// A fleet that gets reports by a change has the key in its first folder too.
    fn give_fleet_its_camp_key(&self, out: &Path) -> std::io::Result<()> {
        let around = out.ancestors().skip(1).take(2);
        let is_own = |it: &OperatorFolder| it.roster.has_operator_key_of(&self.roster);
        let fleet = around.flat_map(OperatorFolder::glance).find(is_own);
        match fleet.map(|it| it.path().join(CAMP_KEY)) {
            Some(file) if !file.exists() => replace_file(&file, &*self.operator.camp_key()),
            _ => Ok(()),
        }
    }

    fn write_station(
        &self,
        folder: &Folder,
        id: StationId,
        forks: &[Fork],
        for_stations: &Roster,
    ) -> Result<()> {
        let roster = &self.roster;
        let card = Card {
            format: FORMAT,
            station: id,
            name: roster.name(id).map(str::to_owned),
            key_id: self.key_id.clone(),
            roster: for_stations.clone(),
        };
        let recipient = self.operator.recipient(roster, id, forks);
        let recipient = identity::own_keys(&recipient, self.operator.report_key(roster, id));
        let files = (self.shared.iter()).map(|(name, content)| (*name, &content[..]));
        let files = files.chain([(RECIPIENT, &recipient[..])]).collect();
        let mut keys = roster.keys_of(id, &self.keys);
        if roster.has_ratchet {
            let is_announced = self.shared.contains_key(ANNOUNCEMENT);
            keys.take_ratchet(
                &Ratchet::new(&self.operator.0),
                roster.run_times(),
                is_announced,
            );
        }
        identity::write(&folder.epoch(roster.epoch), &card, &files, &keys)?;
        create_private_file(&folder.path().join(OWNER), card.owner().as_bytes())?;
        // Rovers on a fence speak only when invited, so a fleet's first relays would never hear of their epoch.
        let speaks_first = self.is_first_fence && roster.link().voters().any(|it| it == id);
        if self.shared.contains_key(ANNOUNCEMENT) && !speaks_first {
            create_private_file(&folder.epoch(roster.epoch).join(AWAITED), &[])?;
        }
        let boot = crate::machine::boot_in(Path::new("/")).unwrap_or_default();
        create_private_file(&folder.made_in(), boot.as_bytes())?;
        if roster.epoch == 0 {
            let mark = if self.is_seeded { SEEDED } else { "" };
            create_private_file(&folder.never_started(), mark.as_bytes())?;
        }
        Ok(())
    }
}

/// 32 bytes from the operating system.
pub fn random_secret() -> Result<Zeroizing<[u8; 32]>> {
    let mut secret = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *secret).context("the system gives no randomness")?;
    Ok(secret)
}

#[test]
fn a_roster_that_outgrows_the_key_tree_is_not_announced() {
    let roster = |stations: usize| {
        let class = quiet_mesh_core::Class::new(stations, 3, 1, 2);
        Roster::new(class, &vec![Role::Rover; stations], vec!["census".into()])
    };
    let dir = tempfile::tempdir().unwrap();
    provision(dir.path(), &roster(4), None, Secret::Random).unwrap();
    let (folders, first) = (
        OperatorFolders::around(dir.path()),
        OperatorFolder::open(dir.path()),
    );
    let mut last = folders.unwrap().parent_in(&first.unwrap()).unwrap();
    for stations in [LEAVES, LEAVES + 1] {
        last.roster.class = roster(stations.into()).class;
        let next = Roster {
            epoch: 1,
            ..last.roster.clone()
        };
        let trial = trial_announcement(&last, &next, None, &RosterChanges::default());
        assert_eq!(trial.is_ok(), stations == LEAVES);
    }
}

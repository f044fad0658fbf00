//! Makes an epoch's keys, and the folders and the announcement that carry them.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{
    Fork, Keys, LEAVES, Ratchet, Role, ScheduleKind, Site, StationId, insecure_secret,
    operator_secret,
};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::announcement::OperatorKey;
use super::fresh_ratchet;
use super::history::{Gap, History, Note};
use super::identity::{self, ANNOUNCEMENT, Card, Extras, OWNER, RECIPIENT};
use super::key_file::secret_bytes;
use super::operator::OPERATOR_KEY;
use super::prospects::Prospects;
use super::roster::FORMAT;
use super::{NewEpoch, OperatorFolder, Roster, RosterChanges};
use crate::folder::create_private_file;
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
    /// Begins what [`provision`] does. Any last epoch is [followed by](OperatorFolder::followed_by) `roster`.
    pub fn by_hand(
        out: &Path,
        after: Option<(&OperatorFolder, &RosterChanges)>,
        roster: &Roster,
        site: Option<&Site>,
        secret: Secret,
    ) -> Result<Self> {
        Draft::new(roster, site, secret)?.write(out, after, roster.ids().collect())
    }

    /// Begins what [`announce`] does.
    pub fn over_the_air(
        out: &Path,
        (last, changes): (&OperatorFolder, &RosterChanges),
        roster: &Roster,
        site: Option<&Site>,
        secret: Secret,
    ) -> Result<Self> {
        let draft = announced(last, roster, site, secret, changes)?;
        draft.write(out, Some((last, changes)), roster.new_hardware())
    }

    /// Its announcement.
    pub fn announcement(&self) -> Result<Vec<u8>> {
        Ok(std::fs::read(self.path().join(ANNOUNCEMENT))?)
    }
}

/// Makes an epoch that goes over the air, in `out`: the [`OperatorFolder`] with its announcement,
/// and folders for new hardware alone. That is the stations that are added, reinstated or
/// replaced, and their ids are returned. `last` is [followed by](OperatorFolder::followed_by) `roster`.
pub fn announce(
    out: &Path,
    last: &OperatorFolder,
    roster: &Roster,
    site: Option<&Site>,
    secret: Secret,
    changes: &RosterChanges,
) -> Result<Vec<StationId>> {
    NewEpoch::over_the_air(out, (last, changes), roster, site, secret)?.finish()?;
    Ok(roster.new_hardware())
}

/// An announcement like the one that [`announce`] would make. It writes nothing.
pub fn trial_announcement(
    last: &OperatorFolder,
    roster: &Roster,
    site: Option<&Site>,
    changes: &RosterChanges,
) -> Result<Vec<u8>> {
    Ok(announced(last, roster, site, Secret::Random, changes)?.shared[ANNOUNCEMENT].clone())
}

fn announced(
    last: &OperatorFolder,
    roster: &Roster,
    site: Option<&Site>,
    secret: Secret,
    changes: &RosterChanges,
) -> Result<Draft> {
    ensure!(
        last.roster.lost_cover().is_none(),
        "this fleet's stations are silent, so they cannot pass an announcement on: carry this epoch by hand"
    );
    // An epoch by hand puts each station at its id, and a leaf beyond the tree has the keys of one within it.
    ensure!(
        [&last.roster, roster]
            .iter()
            .all(|it| it.class.stations <= usize::from(LEAVES)),
        "the key tree has room for {LEAVES} stations, and beyond that two would share a key: carry this epoch by hand"
    );
    let history = History::around(last)?;
    let planted = history.planted(&last.roster);
    let came_by_air = |&id: &StationId| {
        roster.has_stayed_since(last.roster.epoch, id) && !roster.has_stayed_since(planted, id)
    };
    let in_doubt = BTreeSet::from_iter(roster.ids().filter(came_by_air));
    ensure!(
        in_doubt.is_empty() || history.gap(&last.roster) != Some(Gap::Anywhere),
        "an earlier release may have given the keys of stations {in_doubt:?} to other hardware too, in an epoch that was taken back: carry this epoch by hand, or --replace them. If none was taken back, put the folders of all earlier epochs beside this one"
    );
    let mut draft = Draft::new(roster, site, secret)?;
    (draft.operator, draft.roster.has_ratchet) = (last.key()?, last.roster.has_ratchet);
    draft.keys = draft.keys.under(&draft.operator.0);
    let site = site.filter(|_| roster.class.schedule == ScheduleKind::Apertures);
    let terrain = roster.terrain(site);
    let last_terrain = last.roster.terrain(last.site()?.as_ref());
    let last = &last.roster;
    let may_lag = !changes.have_all_followed && changes.reached < Some(last.epoch);
    let own = (terrain != last_terrain).then(|| terrain.moved_since(&last_terrain).collect());
    let undone = history
        .since(last)
        .filter_map(|it| it.roster.own_moves().clone());
    let just_moved = undone.chain(own).reduce(|a, b| &a | &b);
    let earlier = last.moved.iter().filter(|_| may_lag);
    draft.roster.moved = earlier.chain(&just_moved).cloned().reduce(|a, b| &a | &b);
    draft.roster.just_moved = just_moved;
    let is_new = |id: &StationId| roster.joined.get(id) == Some(&roster.epoch);
    // Whatever hardware had a leaf may be in a rival's hands, so no leaf is given twice.
    draft.roster.leaves_given = roster.leaves_given;
    let mut unused = roster.leaves_given..LEAVES;
    let leaf = |id| match changes.kept_relay(last, id) {
        Some(other) => Some(other.leaf(id)),
        _ if last.has(id) && !is_new(&id) => Some(last.leaf(id)),
        _ => unused.next(),
    };
    let leaves: Option<_> = roster.ids().map(leaf).collect();
    draft.roster.leaves = leaves.context("the key tree is full: carry this epoch by hand")?;
    draft.roster.lineage.clone_from(&last.lineage);
    draft
        .roster
        .take_readers(&history, last, may_lag, changes.aired);
    let secrets = (&draft.keys, site.map(|site| &site.secret));
    let announcement =
        (draft.operator).announce(&draft.roster, &terrain, &draft.key_id, secrets)?;
    draft.shared.insert(ANNOUNCEMENT, announcement);
    Ok(draft)
}

impl Draft {
    fn new(roster: &Roster, site: Option<&Site>, source: Secret) -> Result<Self> {
        roster.class.validate()?;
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
        roster.fleet_id.get_or_insert_with(|| key_id.clone());
        (roster.format, roster.lineage) = (FORMAT, Some(key_id.clone()));
        (roster.leaves, roster.leaves_given, roster.moved) = Default::default();
        (roster.just_moved, roster.readers, roster.has_ratchet) = (None, None, true);
        roster.readers = Some(roster.readers());
        // A station follows the clock from the deadline before its first run, to take inputs.
        let keys = Keys::new(&secret, roster.first_run.saturating_sub(1));
        Ok(Draft {
            keys: if roster.fence.is_some() {
                keys
            } else {
                keys.unfenced()
            },
            is_seeded: source != Secret::Random,
            roster,
            operator,
            key_id,
            shared,
        })
    }

    fn write(
        &self,
        out: &Path,
        after: Option<(&OperatorFolder, &RosterChanges)>,
        stations: Vec<StationId>,
    ) -> Result<NewEpoch> {
        let roster = Roster {
            operator_key_id: Some(identity::id_of(&self.operator.0)),
            ..self.roster.clone()
        };
        let (new, last) = (NewEpoch::begin(out, roster)?, after.map(|it| it.0));
        let cannot_write = || format!("cannot write to {}", out.display());
        match after {
            Some((last, changes)) => self.record(out, last, changes)?,
            None => History::begin(&self.roster, out).with_context(cannot_write)?,
        }
        let write = || -> Result<()> {
            let for_stations = self.roster.for_stations();
            self.roster.write_names(out)?;
            let began = last.map_or(
                Some(self.roster.first_run).filter(|_| self.roster.epoch == 0),
                |it| first_run::known(&it.path(), Some(&it.roster)),
            );
            first_run::note_in_new(out, began)?;
            let (readers, tree) = (self.roster.readers(), self.operator.tree());
            let [rovers, relays] = [Role::Rover, Role::Relay].map(|it| readers.forks(&tree, it));
            stations.into_par_iter().try_for_each(|id| {
                let folder = Folder::of(out, id);
                match self.roster.role(id) {
                    Role::Retired => return Ok(()),
                    Role::Relay => self.write_station(&folder, id, &relays, &for_stations)?,
                    Role::Rover => {
                        self.write_station(&folder, id, &rovers, &for_stations)?;
                        self.roster.write_names(folder.path())?;
                    }
                }
                if let Some(last) = last.filter(|it| !it.roster.has_operator_key_of(&self.roster)) {
                    last.leave_path_in(folder.path())?;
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
            Ok(())
        };
        write().with_context(cannot_write).map(|()| new)
    }

    /// Adds this epoch to the history, with what its making has shown.
    fn record(&self, out: &Path, last: &OperatorFolder, changes: &RosterChanges) -> Result<()> {
        let mut history = History::around(last)?;
        let prospects = Prospects::new(&history, &last.roster, changes, self.roster.reached);
        let never_begun = Vec::from_iter(
            prospects
                .never_begun()
                .map(|it| Note::NeverBegun(it.rank())),
        );
        let stolen = changes.stolen.iter().map(|&id| Note::Stolen {
            id,
            before: self.roster.epoch,
        });
        history.notes.extend(stolen.chain(never_begun));
        history.extend(last, &self.roster, out)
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
        let recipient = self
            .operator
            .recipient(roster.leaf(id), forks, roster.epoch);
        let recipient = secret_bytes(&recipient);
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
    let mut last = OperatorFolder::open(dir.path()).unwrap();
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

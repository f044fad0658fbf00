//! Takes a new epoch into a station's folder, from another folder or from an announcement.

use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::change::{Refusal, Source, Standing};
use quiet_mesh_core::{
    Catalog, Enclosure, Recipient, Role, Run, Serial, Site, StationId, StoreError, erasing_stack,
    taken_back_from,
};

use super::announcement::Announcement;
use super::courier::{CAUGHT_UP, CONFIRMED, HANDED, note_in_force};
use super::epochs::{self, Epochs};
use super::erasure::MENDED;
use super::identity::{self, ANNOUNCEMENT, Card, Extras, OWNER, RECIPIENT};
use super::roster::FORMAT;
use super::unsaved::{self, write_folder};
use super::{Identity, RadioClock, Recovery, Roster};
use crate::folder::create_private_file;
use crate::{DiskStore, FileVolume, Folder};

/// What an operator does whose folders lack an epoch.
pub const WITH_OLD_FOLDERS: &str = "use the latest copy of the operator's folders. If that is lost, erase the epochs that this copy has made, and make one by hand with `provision --after`, and --via a running station";

/// An epoch that the operator has signed, and that the fleet plays without this station.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this station cannot join epoch {epoch}, and is silent from run {first_run}: {reason}")]
pub(crate) struct ShutOut {
    pub(super) epoch: u32,
    pub first_run: Run,
    pub(super) reason: String,
}

impl ShutOut {
    pub(super) fn of(roster: &Roster, reason: String) -> Self {
        ShutOut {
            epoch: roster.epoch,
            first_run: roster.not_before,
            reason,
        }
    }
}

/// An epoch that a station has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Installed {
    /// Its number.
    pub epoch: u32,
    /// Its first run.
    pub first_run: Run,
}

/// Copies the identity in `from`, a folder that was provisioned for a later epoch, into the same
/// station's `folder`, in the place of any pending epoch. The station changes to it
/// before its first run.
pub fn install_epoch(folder: &Folder, from: &Folder, catalog: &Catalog) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let new = epochs::current(from, catalog)?;
    if new.id() != epochs.in_force.id() || !epochs.holds(&new.card.key_id) {
        epochs.in_force.check_successor(&new)?;
        (epochs.admit(&new.card.roster, Source::Visit, None))
            .with_context(|| format!("cannot install {}", from.path().display()))?;
        // Its keys are other ones.
        ensure!(
            epochs.all().all(|it| it.serial() != new.serial()),
            Refusal::Superseded(new.fleet.epoch())
        );
        epochs.install(catalog, |path| {
            new.copy_to(path)?;
            create_private_file(&path.join(CONFIRMED), &[]).map(drop)
        })?;
    }
    Ok(Installed::of(&new.card.roster))
}

/// Makes way for [`install_epoch`] at a station that has lost an epoch's files. Those may have been all
/// that said whose `folder` it is, so a `running` station's fleet and id are asked too, or else its store.
pub fn replace_lost_epochs(
    folder: &Folder,
    from: &Folder,
    running: Option<(String, StationId)>,
    catalog: &Catalog,
) -> Result<()> {
    let new = epochs::current(from, catalog)?;
    let check = || match running {
        Some((fleet_id, id)) => new.check_is_for(&fleet_id, id),
        None => check_store_is_for(folder, &new),
    };
    epochs::replace_lost(folder, &new, catalog, check)
}

/// Fails if the stopped station's folder is not one that `new` could start from. It writes nothing.
fn check_store_is_for(folder: &Folder, new: &Identity) -> Result<()> {
    let (store, path) = (
        DiskStore::open_in(FileVolume(folder.store()), folder, new),
        new.path.display(),
    );
    // A store or a note that is damaged says nothing, and must not bar the mend.
    let loaded = store.and_then(|it| taken_back_from(new.fleet.clone(), new.id(), &it));
    if let Err(error @ StoreError::Foreign(_)) = loaded {
        bail!("{path} is for station {}, but {error}", new.id());
    }
    let noted = fs::read_to_string(folder.path().join(OWNER)).unwrap_or_default();
    if let Some(owner) = noted
        .strip_suffix('\n')
        .filter(|_| noted != new.card.owner())
    {
        bail!(
            "{path} is for {}, but this is {owner}",
            new.card.owner().trim_end()
        );
    }
    Ok(())
}

/// The roster in an announcement, if the operator has signed it for the station in `folder`.
pub fn announced(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<Roster> {
    let epochs = Epochs::lock(folder, catalog)?;
    Ok(epochs.last().read_announcement(bytes)?.0)
}

/// Installs an announcement that enters the mesh at this station.
pub fn hand_announcement(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<Installed> {
    let arrival = Arrival {
        mark: Some(HANDED),
        ..Arrival::by(Source::Offer)
    };
    install_announcement(folder, bytes, arrival, catalog)
}

/// Installs an announcement that the other stations are said to have. A station that has just played a
/// `run_with_fleet`, from that epoch's first on, shows that they do not.
pub fn catch_up(
    folder: &Folder,
    (bytes, recovery): (&[u8], Recovery),
    run_with_fleet: Option<Run>,
    catalog: &Catalog,
) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, new) = (&epochs.in_force, epochs.last().read_announcement(bytes)?.0);
    ensure!(
        epochs.admit(&new, Source::Visit, None).is_err() || run_with_fleet < Some(new.not_before),
        "the other stations do not have this epoch in force: this one has just played a run with them in epoch {}. Give it without --catch-up",
        in_force.fleet.epoch()
    );
    ensure!(
        !(in_force.serial() == new.serial()
            && recovery.clock == RadioClock::Behind
            && in_force.is_past(&new)),
        "this station is in that epoch already, and its clock is behind what it has seen. Mend the clock or wait for it, or else give the station a new epoch"
    );
    drop(epochs);
    let arrival = Arrival {
        recovery,
        mark: Some(CAUGHT_UP),
        ..Arrival::by(Source::Visit)
    };
    install_announcement(folder, bytes, arrival, catalog)
}

/// How an announcement has come to a station.
pub(crate) struct Arrival<'a> {
    pub source: Source,
    pub recovery: Recovery<'a>,
    /// An empty file that the epoch has from the start.
    pub mark: Option<&'static str>,
    pub saving: Saving,
    pub named: Option<Serial>,
}

/// When an epoch goes to the disk. Only the station's own process can keep one [in memory](super::unsaved).
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Saving {
    Now,
    IfPossible,
    /// A run is under way in that epoch, and has no time for so many syncs.
    Later,
    /// The folder is only being read.
    Never,
}

impl Arrival<'_> {
    pub fn by(source: Source) -> Self {
        Arrival {
            source,
            recovery: Recovery::default(),
            mark: None,
            saving: Saving::Now,
            named: None,
        }
    }

    /// Those of an epoch with this `standing`. The operator's word that the others have it is no record of a commit.
    fn marks(&self, standing: Standing) -> impl Iterator<Item = &'static str> {
        let is_confirmed = standing == Standing::Committed && self.mark != Some(CAUGHT_UP);
        self.mark
            .into_iter()
            .chain(is_confirmed.then_some(CONFIRMED))
    }
}

/// Makes the epoch of an announcement the pending one, if the operator has signed it and the rules admit it.
pub(crate) fn install_announcement(
    folder: &Folder,
    bytes: &[u8],
    arrival: Arrival,
    catalog: &Catalog,
) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let last = epochs.last();
    let (mut roster, enclosure) = last.read_announcement(bytes)?;
    let installed = Installed::of(&roster);
    if epochs.in_force.card.key_id == enclosure.key_id {
        if arrival.source == Source::Visit {
            note_in_force(folder, roster.epoch);
        }
        return Ok(installed);
    }
    let standing = epochs.admit(&roster, arrival.source, arrival.named)?;
    if let Some(held) = (epochs.waiting.iter()).find(|it| it.card.key_id == enclosure.key_id) {
        if standing > held.standing() {
            arrival.marks(standing).for_each(|it| held.mark(it));
        } else if arrival.mark == Some(HANDED) {
            // A rover that has only heard it hands nothing in.
            held.mark(HANDED);
        }
        return Ok(installed);
    }
    // Two computers have signed in one millisecond. A commit of that name must not begin one here and another there.
    if (epochs.waiting.iter()).any(|it| it.serial() == roster.serial()) {
        bail!(Refusal::Outranked(roster.epoch));
    }
    let shut_out = |roster: &Roster, reason: String| {
        if let Err(error) = epochs.keep_refused(bytes, roster, standing) {
            log::warn!("a restart will forget that this station is shut out: {error}");
        }
        ShutOut::of(roster, reason)
    };
    if roster.ancestors.leave_out(epochs.in_force.serial()) {
        let own = epochs.in_force.fleet.epoch();
        bail!(shut_out(
            &roster,
            format!(
                "epoch {own}, which was to bring it in, has lost to that. It needs a new folder"
            )
        ));
    }
    // A rival that waits has climbed the key tree by another way.
    let line = || {
        epochs
            .all()
            .filter(|it| !roster.ancestors.leave_out(it.serial()))
    };
    let is_holder =
        |it: &&Identity| it.card.roster.lineage == roster.lineage && it.stays_in(&roster);
    let holder = line().find(is_holder);
    let mut recipient = holder.unwrap_or(last).recipient()?;
    let report_key = holder.unwrap_or(last).report_key()?;
    let kin = line().filter(|it| it.card.roster.lineage == roster.lineage);
    let earlier = Vec::from_iter(kin.filter_map(|it| Some(it.open_keys().ok()?.1)));
    let secrets = erasing_stack(|| recipient.open(roster.epoch, &enclosure, &earlier));
    ensure!(
        secrets.is_some() || holder.is_none(),
        "this station cannot open it, so it was made from a copy of the operator's folders that lacks an epoch: {WITH_OLD_FOLDERS}"
    );
    let (mut keys, ground_secret) =
        secrets.ok_or_else(|| shut_out(&roster, "it is retired or replaced".into()))?;
    let is_mended =
        erasing_stack(|| epochs.bring_up_to_date(&mut keys, &roster, arrival.recovery))?;
    let known = |it: &Identity| it.card.roster.terrain(it.site.as_ref());
    let terrain = epochs.all().find_map(|it| enclosure.terrain(&known(it)));
    let missed = "it has missed the epoch that changed the ground or the fence: `rekey` it with that one first";
    let terrain = terrain.ok_or_else(|| shut_out(&roster, missed.into()))?;
    (roster.origin, roster.fence) = (terrain.origin, terrain.fence);
    (roster.fleet(catalog)).map_err(|error| shut_out(&roster, format!("{error:#}")))?;
    let site = terrain.site.zip(ground_secret);
    let site = site.map(|(site, secret)| Site { secret, ..site });
    let (places, recipient) = (
        identity::place_files(&roster, site.as_ref())?,
        erasing_stack(|| identity::own_keys(&recipient, report_key)),
    );
    let mut extras = Extras::from([(ANNOUNCEMENT, bytes), (RECIPIENT, &recipient)]);
    extras.extend(places.iter().map(|(name, content)| (*name, &content[..])));
    let card = Card {
        format: FORMAT,
        roster,
        key_id: enclosure.key_id,
        ..last.card.clone()
    };
    let files = || identity::files(&card, &extras, &card.roster.keys_of(card.station, &keys));
    let mut files = erasing_stack(files)?;
    let marks = arrival.marks(standing).chain(is_mended.then_some(MENDED));
    files.extend(marks.map(|it| (it.into(), Vec::new().into())));
    if arrival.saving == Saving::Never {
        unsaved::keep(folder.epoch(card.roster.epoch), files);
        return Ok(installed);
    }
    if arrival.saving == Saving::Later && epochs.keep_unsaved(&card.roster, files.clone(), catalog)
    {
        return Ok(installed);
    }
    match epochs.install(catalog, |path| write_folder(path, &files)) {
        Err(error)
            if arrival.saving != Saving::Now
                && error.is::<io::Error>()
                && epochs.keep_unsaved(&card.roster, files, catalog) =>
        {
            Ok(installed)
        }
        result => result.map(|()| installed),
    }
}

impl Installed {
    pub(super) fn of(roster: &Roster) -> Self {
        Installed {
            epoch: roster.epoch,
            first_run: roster.not_before,
        }
    }
}

impl Epochs<'_> {
    pub(super) fn holds(&self, key_id: &str) -> bool {
        self.all().any(|it| it.card.key_id == key_id)
    }
}

const NO_RECIPIENT: &str =
    "an earlier release provisioned this station: carry one epoch to it by hand";

impl Identity {
    pub(super) fn recipient(&self) -> Result<Recipient> {
        self.open_recipient()?.context(NO_RECIPIENT)
    }

    /// The roster and the keys in an announcement, if this epoch's operator has signed it. It reads no file.
    pub fn read_announcement(&self, bytes: &[u8]) -> Result<(Roster, Enclosure)> {
        let announced = Announcement::read(bytes, &self.operator.context(NO_RECIPIENT)?)?;
        Ok((announced.roster(&self.card.roster), announced.enclosure))
    }

    /// Whether `later` has this station's hardware on it.
    fn stays_in(&self, later: &Roster) -> bool {
        let (id, own) = (self.id(), &self.card.roster);
        later.has(id)
            && later.role(id) != Role::Retired
            && later.joined.get(&id) == own.joined.get(&id)
    }

    pub(super) fn check_is_for(&self, fleet_id: &str, id: StationId) -> Result<()> {
        let path = self.path.display();
        ensure!(
            self.fleet_id() == fleet_id,
            "{path} belongs to another fleet: provision a new epoch with --after"
        );
        ensure!(
            self.id() == id,
            "{path} is for station {}, but this is station {id}",
            self.id()
        );
        Ok(())
    }

    pub(super) fn check_successor(&self, new: &Identity) -> Result<()> {
        let path = new.path.display();
        new.check_is_for(self.fleet_id(), self.id())?;
        ensure!(
            (new.role() == Role::Rover) == (self.role() == Role::Rover),
            "{path} is for a station of another role"
        );
        if let Some(field) = new.fleet.dropped_field(self.fleet.fields()) {
            anyhow::bail!(
                "{path} lacks the input field `{}` of this station's store",
                field.name
            );
        }
        ensure!(
            new.fleet.epoch() > self.fleet.epoch(),
            Refusal::Superseded(self.fleet.epoch())
        );
        Ok(())
    }
}

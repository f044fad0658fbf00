//! Takes a new epoch into a station's folder, from another folder or from an announcement.

use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{
    Catalog, Recipient, Role, Run, Serial, Site, StationId, StoreError, erasing_stack,
    taken_back_from,
};

use super::announcement::Announcement;
use super::epochs::{self, Epochs};
use super::erasure::MENDED;
use super::identity::{self, ANNOUNCEMENT, Card, Extras, OWNER, RECIPIENT};
use super::key_file::secret_bytes;
use super::roster::FORMAT;
use super::unsaved::{Files, write_folder};
use super::{Identity, RadioClock, Recovery, Roster};
use crate::{DiskStore, FileVolume, Folder};

/// What an operator does whose folders lack an epoch.
pub const WITH_OLD_FOLDERS: &str = "use the latest copy of the operator's folders. If that is lost, erase the epochs that this copy has made, and make one by hand with `provision --after`, and --via a running station";

/// An epoch that the station would never play.
#[derive(Debug, thiserror::Error)]
#[error(
    "epoch {} from run {} does not come after epoch {}, which this station has from run {}: make the next one --after the latest that you have, with --via a running station",
    .0.epoch, .0.first_run, .1.epoch, .1.first_run
)]
pub(crate) struct Unwanted(Installed, Installed);

/// An epoch that the operator has signed, and that the fleet plays without this station.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this station cannot join epoch {epoch}, and is silent from run {first_run}: {reason}")]
pub(crate) struct ShutOut {
    pub(super) epoch: u32,
    pub first_run: Run,
    pub(super) reason: String,
}

impl ShutOut {
    fn of(roster: &Roster, reason: String) -> Self {
        ShutOut {
            epoch: roster.epoch,
            first_run: roster.first_run,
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
/// station's `folder`, in the place of any epoch that it cancels. The station changes to it
/// before its first run.
pub fn install_epoch(folder: &Folder, from: &Folder, catalog: &Catalog) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let new = epochs::current(from, catalog)?;
    if new.id() != epochs.in_force.id() || !epochs.holds(&new.card.key_id) {
        epochs.in_force.check_successor(&new)?;
        let roster = &new.card.roster;
        epochs.check_is_wanted(roster)?;
        // It may cancel an epoch that it does not know, since a stolen operator key may have signed that.
        let is_played = |it: &&Roster| {
            it.epoch == epochs.in_force.fleet.epoch() || it.start().ns < roster.start().ns
        };
        check_knows(roster, epochs.rosters().filter(is_played))
            .with_context(|| format!("cannot install {}", from.path().display()))?;
        epochs.install(catalog, |path| new.copy_to(path))?;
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

/// Installs the epoch of an announcement in the place of any that it cancels, if the operator
/// has signed it and left this station in.
pub fn install_announcement(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<Installed> {
    install_marked(folder, (bytes, Recovery::default()), None, catalog)
}

/// The same, with any empty file `mark` in the epoch from the start.
pub(super) fn install_marked(
    folder: &Folder,
    (bytes, recovery): (&[u8], Recovery),
    mark: Option<&str>,
    catalog: &Catalog,
) -> Result<Installed> {
    open_announcement(
        folder,
        (bytes, recovery),
        catalog,
        |epochs, _, mut files| {
            files.extend(mark.map(|it| (it.into(), Vec::new().into())));
            epochs.install(catalog, |path| write_folder(path, &files))
        },
    )
}

/// The same for a running station, which keeps in memory an epoch that its disk does not take.
pub(crate) fn install_heard(
    folder: &Folder,
    bytes: &[u8],
    clock: RadioClock,
    catalog: &Catalog,
) -> Result<Installed> {
    open_announcement(
        folder,
        (bytes, Recovery { clock, fresh: None }),
        catalog,
        |epochs, roster, files| match epochs.install(catalog, |path| write_folder(path, &files)) {
            Err(error)
                if error.is::<io::Error>() && epochs.keep_unsaved(roster, files, catalog) =>
            {
                Ok(())
            }
            installed => installed,
        },
    )
}

/// Has `keep` take the files of the announced epoch, unless the station holds that already.
fn open_announcement(
    folder: &Folder,
    (bytes, recovery): (&[u8], Recovery),
    catalog: &Catalog,
    keep: impl FnOnce(&Epochs, &Roster, Files) -> Result<()>,
) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (last, announced) = epochs.verify(bytes)?;
    let mut roster = announced.roster(&last.card.roster);
    let mut recipient = epochs.recipient_for(&roster, last)?;
    let installed = Installed::of(&roster);
    if epochs.holds(&announced.enclosure.key_id) {
        return Ok(installed);
    }
    epochs.check_is_wanted(&roster)?;
    check_knows(&roster, epochs.rosters().take(1))?;
    let shut_out = |roster: &Roster, reason: String| {
        if let Err(error) = epochs.keep_refused(bytes, roster) {
            log::warn!("a restart will forget that this station is shut out: {error}");
        }
        ShutOut::of(roster, reason)
    };
    // Keys that have moved past its number say nothing of the station.
    check_order(
        recipient.reaches(roster.epoch) || !epochs.stays_in(&roster),
        &roster,
        &last.card.roster,
    )?;
    let kin = epochs
        .all()
        .filter(|it| it.card.roster.lineage == roster.lineage);
    let earlier = Vec::from_iter(kin.filter_map(|it| Some(it.open_keys().ok()?.1)));
    let secrets = erasing_stack(|| recipient.open(roster.epoch, &announced.enclosure, &earlier));
    ensure!(
        secrets.is_some() || !epochs.stays_in(&roster),
        "this station cannot open it, so it was made from a copy of the operator's folders that lacks an epoch: {WITH_OLD_FOLDERS}"
    );
    let (mut keys, ground_secret) =
        secrets.ok_or_else(|| shut_out(&roster, epochs.in_force.why_not_in(&roster)))?;
    let is_mended = erasing_stack(|| epochs.bring_up_to_date(&mut keys, &roster, recovery))?;
    let known = |it: &Identity| it.card.roster.terrain(it.site.as_ref());
    let terrain = epochs
        .all()
        .find_map(|it| announced.enclosure.terrain(&known(it)));
    let missed = "it has missed the epoch that changed the ground or the fence: `rekey` it with that one first";
    let terrain = terrain.ok_or_else(|| shut_out(&roster, missed.into()))?;
    (roster.origin, roster.fence) = (terrain.origin, terrain.fence);
    (roster.fleet(catalog)).map_err(|error| shut_out(&roster, format!("{error:#}")))?;
    let site = terrain.site.zip(ground_secret);
    let site = site.map(|(site, secret)| Site { secret, ..site });
    let (places, recipient) = (
        identity::place_files(&roster, site.as_ref())?,
        erasing_stack(|| secret_bytes(&recipient)),
    );
    let mut extras = Extras::from([(ANNOUNCEMENT, bytes), (RECIPIENT, &recipient)]);
    extras.extend(places.iter().map(|(name, content)| (*name, &content[..])));
    let card = Card {
        format: FORMAT,
        roster,
        key_id: announced.enclosure.key_id,
        ..last.card.clone()
    };
    let files = || identity::files(&card, &extras, &card.roster.keys_of(card.station, &keys));
    let mut files = erasing_stack(files)?;
    files.extend(is_mended.then(|| (MENDED.into(), Vec::new().into())));
    keep(&epochs, &card.roster, files).map(|()| installed)
}

/// The serial of an announcement, if the operator of the `latest` epoch has signed it.
pub(crate) fn signed_serial(bytes: &[u8], latest: &Identity) -> Option<Serial> {
    Some(latest.verify(bytes)?.roster(&latest.card.roster).serial())
}

impl Installed {
    pub(super) fn of(roster: &Roster) -> Self {
        Installed {
            epoch: roster.epoch,
            first_run: roster.first_run,
        }
    }
}

impl Epochs<'_> {
    pub(super) fn holds(&self, key_id: &str) -> bool {
        self.all().any(|it| it.card.key_id == key_id)
    }

    /// A station that was given a new folder holds the keys of two pieces of hardware.
    pub(super) fn stays_in(&self, later: &Roster) -> bool {
        self.all().any(|it| it.stays_in(later))
    }

    /// The announcement, and the latest epoch that has its operator's key. A key that has been replaced
    /// counts only for an epoch that was made before the last one, and that the station lacks.
    pub(super) fn verify(&self, bytes: &[u8]) -> Result<(&Identity, Announcement)> {
        let last = self.last();
        let error = match Announcement::read(bytes, &last.recipient()?) {
            Ok(announced) => return Ok((last, announced)),
            Err(error) => error,
        };
        let all = Vec::from_iter(self.all());
        let signed = (all.into_iter().rev()).find_map(|it| Some((it, it.verify(bytes)?)));
        let (signer, announced) = signed.ok_or(error)?;
        let (roster, last) = (announced.roster(&signer.card.roster), &last.card.roster);
        let is_lacked = self.all().all(|it| it.fleet.epoch() != roster.epoch);
        ensure!(
            is_lacked && roster.epoch < last.epoch && roster.issued_ms < last.issued_ms,
            "it was not signed with the operator key of epoch {}, which this station holds",
            last.epoch
        );
        Ok((signer, announced))
    }

    /// The earliest epoch of a key tree has the keys that open most, among those of the hardware that
    /// is announced.
    fn recipient_for(&self, new: &Roster, signer: &Identity) -> Result<Recipient> {
        let is_holder = |it: &&Identity| it.card.roster.lineage == new.lineage && it.stays_in(new);
        self.all().find(is_holder).unwrap_or(signer).recipient()
    }

    /// Fails if `new` would never be played here.
    pub(super) fn check_is_wanted(&self, new: &Roster) -> Result<()> {
        let is_displaced = |it: &Roster| it.displaces(new) && it.serial() != new.serial();
        let is_wanted = new.epoch > self.in_force.fleet.epoch()
            && self.all().all(|it| !it.card.roster.displaces(new))
            && !(self.refused.iter())
                .any(|it| it.roster.lineage == new.lineage && is_displaced(&it.roster))
            && self.leave_time_for(new);
        let highest = self.rosters().max_by_key(|it| it.epoch);
        check_order(is_wanted, new, highest.expect("one is in force"))
    }
}

impl Identity {
    pub(super) fn recipient(&self) -> Result<Recipient> {
        let by_hand = "an earlier release provisioned this station: carry one epoch to it by hand";
        self.open_recipient()?.context(by_hand)
    }

    /// The announcement, if this epoch's operator has signed it.
    pub(super) fn verify(&self, bytes: &[u8]) -> Option<Announcement> {
        Announcement::read(bytes, &self.open_recipient().ok()??).ok()
    }

    /// Whether `later` has this station's hardware on it.
    fn stays_in(&self, later: &Roster) -> bool {
        let (id, own) = (self.id(), &self.card.roster);
        later.has(id)
            && later.role(id) != Role::Retired
            && later.joined.get(&id) == own.joined.get(&id)
    }

    /// Why `later` has no keys for this hardware. One that has yet to join cannot tell a take-back from a
    /// theft that makes its epoch again.
    fn why_not_in(&self, later: &Roster) -> String {
        let own = &self.card.roster;
        let [joined, successor] = [own, later].map(|it| it.joined.get(&self.id()));
        let is_retired = later.has(self.id()) && later.role(self.id()) == Role::Retired;
        let is_overtaken = joined == Some(&own.epoch) && later.start().ns < own.start().ns;
        match is_overtaken && successor < joined && !is_retired {
            true => format!(
                "that cancels epoch {}, which was to bring it in. It joins if that epoch is made again, as `fleet stolen` does, so leave it on",
                own.epoch
            ),
            false => "it is retired or replaced".into(),
        }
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
        check_order(
            new.fleet.epoch() > self.fleet.epoch(),
            &new.card.roster,
            &self.card.roster,
        )
    }
}

fn check_order(is_later: bool, new: &Roster, old: &Roster) -> Result<()> {
    ensure!(is_later, Unwanted(Installed::of(new), Installed::of(old)));
    Ok(())
}

/// Fails if `new` names another epoch under the number of one that a station has `held`.
pub(super) fn check_knows<'a>(
    new: &Roster,
    mut held: impl Iterator<Item = &'a Roster>,
) -> Result<()> {
    (held.find(|it| new.ancestors.has_rival_of(it.serial()))).map_or(Ok(()), of_another_chain)
}

pub(super) fn of_another_chain(held: &Roster) -> Result<()> {
    bail!(
        "it was made from a copy of the operator's folders that lacks this station's epoch {}: {WITH_OLD_FOLDERS}",
        held.epoch
    )
}

//! Takes a new epoch into a station's folder, from another folder or from an announcement.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Catalog, Fountain, Role, Run, Serial, Site, runs_to_spread};

use super::announcement::{Announcement, Recipient};
use super::epochs::{self, Epochs};
use super::identity::{self, ANNOUNCEMENT, Card, Extras, FORMAT, RECIPIENT};
use super::key_file::secret_bytes;
use super::terrain::Terrain;
use super::{Identity, Roster};
use crate::Folder;
use crate::folder::absent_is_fine;

/// An epoch that a station has been given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Installed {
    /// Its number.
    pub epoch: u32,
    /// Its first run.
    pub first_run: Run,
}

/// An epoch that the operator has signed, and that this station cannot join.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this station cannot join epoch {epoch}, and is silent from run {first_run}: {reason}")]
pub(crate) struct ShutOut {
    epoch: u32,
    pub first_run: Run,
    reason: String,
    serial: Serial,
}

/// What a station's folder holds beyond the epoch that it runs.
pub(crate) struct Outlook {
    pub next: Option<Identity>,
    pub shut_out: Option<ShutOut>,
    /// The latest epoch that the station knows of, with any announcement of one that is to come.
    pub latest: (Serial, Option<Fountain>),
}

impl Outlook {
    pub fn read(folder: &Folder, running: &Identity, catalog: &Catalog) -> Result<Self> {
        // It is tried again, since a new program may know what the last one did not.
        let refused = fs::read(folder.refused_announcement()).ok();
        let shut_out = refused.and_then(|bytes| {
            let error = install_announcement(folder, &bytes, catalog).err()?;
            Some((error.downcast::<ShutOut>().ok()?, bytes))
        });
        let next = epochs::next(folder, running, catalog)?;
        let latest = match (&shut_out, &next) {
            (Some((it, bytes)), _) => (it.serial, Fountain::new(it.serial, bytes)),
            (None, Some(next)) => (next.serial(), next.fountain()?),
            (None, None) => (running.serial(), None),
        };
        Ok(Outlook {
            next,
            shut_out: shut_out.map(|it| it.0),
            latest,
        })
    }
}

/// Copies the identity in `from`, a folder that was provisioned for a later epoch, into the same
/// station's `folder`, in the place of any epoch that has not begun. The station changes to it
/// before its first run.
pub fn install_epoch(folder: &Folder, from: &Folder, catalog: &Catalog) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (last, new) = (epochs.last(), epochs::current(from, catalog)?);
    if (last.id(), &last.card.key_id) != (new.id(), &new.card.key_id) {
        check_succession(&epochs.in_force, &new)?;
        // The operator may have gone back to an earlier epoch's folder, and so to a lower number.
        let made = |it: &Identity| (it.card.roster.issued_ms, it.fleet.epoch());
        let is_later = epochs.waiting.iter().all(|it| made(&new) > made(it));
        check_order(is_later, &new.card.roster, last)?;
        epochs.install(catalog, |path| new.copy_to(path))?;
    }
    Ok(Installed::of(&new.card.roster))
}

/// Installs the epoch of an announcement in the place of any that has not begun, if the operator
/// has signed it and left this station in.
pub fn install_announcement(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<Installed> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (last, (mut recipient, announced)) = (epochs.last(), epochs.verify(bytes)?);
    let mut roster = announced.roster(&last.card.roster);
    let installed = Installed::of(&roster);
    if announced.key_id == last.card.key_id {
        return Ok(installed);
    }
    let (epoch, first_run, serial) = (roster.epoch, roster.first_run, roster.serial());
    let is_later = serial > last.serial() && epoch > epochs.in_force.fleet.epoch();
    check_order(is_later, &roster, last)?;
    let shut_out = |reason| {
        if let Err(error) = epochs.keep_refused(bytes) {
            log::warn!("a restart will forget that this station is shut out: {error}");
        }
        ShutOut {
            epoch,
            first_run,
            reason,
            serial,
        }
    };
    let secrets = recipient.open(&announced);
    let secrets = secrets.ok_or_else(|| shut_out("it is retired or replaced".into()))?;
    let known = [last, &epochs.in_force].map(|it| Terrain::of(&it.card.roster, it.site.as_ref()));
    let terrain = known.iter().find_map(|it| announced.terrain(it));
    let terrain = terrain.context(
        "this station has missed the epoch that changed the ground or the fence: `rekey` it with that one first",
    )?;
    (roster.origin, roster.fence) = (terrain.origin, terrain.fence);
    (roster.fleet(catalog)).map_err(|error| shut_out(format!("{error:#}")))?;
    let site = terrain.site.zip(secrets.ground_secret);
    let site = site.map(|(site, secret)| Site { secret, ..site });
    let (places, recipient) = (
        identity::place_files(&roster, site.as_ref())?,
        secret_bytes(&recipient),
    );
    let mut extras = Extras::from([(ANNOUNCEMENT, bytes), (RECIPIENT, &recipient)]);
    extras.extend(places.iter().map(|(name, content)| (*name, &content[..])));
    let card = Card {
        format: FORMAT,
        roster,
        key_id: announced.key_id,
        ..last.card.clone()
    };
    let write = |path: &Path| identity::write(path, &card, &extras, &secrets.keys);
    epochs.install(catalog, write).map(|()| installed)
}

/// Fails unless an announcement that enters the mesh at this station can reach every other in time.
/// Those that it misses would be a fleet of their own.
pub fn check_time_to_spread(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, announced) = (&epochs.in_force, epochs.verify(bytes)?.1);
    if announced.serial() <= epochs.last().serial() {
        return Ok(());
    }
    let now = in_force.open_keys()?.1.run();
    let runs = runs_to_spread(&in_force.fleet, in_force.id(), bytes.len().try_into()?);
    // Keys are at run 0 before the fleet has started, too.
    let (earliest, first_run) = (now + u64::from(now > 0) + runs, announced.first_run);
    let unless = "If the other stations have this epoch already, say --catch-up";
    ensure!(
        first_run >= earliest,
        "run {first_run} is too soon: this station is at run {now}, and the announcement needs {runs} more to reach every other. Make an epoch --after it, with a --first-run of {earliest} or later. {unless}"
    );
    if let Some(waiting) = (epochs.waiting.as_ref()).filter(|it| it.first_run() < earliest) {
        bail!(
            "epoch {} begins with run {}, before this announcement can overtake it: give it to the station again once that epoch has begun. {unless}",
            waiting.fleet.epoch(),
            waiting.first_run()
        );
    }
    Ok(())
}

/// The serial of an announcement, if the operator of either identity has signed it.
pub(crate) fn signed_serial(bytes: &[u8], identities: [Option<&Identity>; 2]) -> Option<Serial> {
    let verify = |it: &Identity| it.open_recipient().ok()??.verify(bytes).ok();
    (identities.into_iter().flatten().find_map(verify)).map(|it| it.serial())
}

impl Installed {
    fn of(roster: &Roster) -> Self {
        Installed {
            epoch: roster.epoch,
            first_run: roster.first_run,
        }
    }
}

impl Epochs<'_> {
    /// An epoch that waits has moved its keys on, past those of another with the same number. So it
    /// is asked only if it came with a new operator key.
    fn verify(&self, bytes: &[u8]) -> Result<(Recipient, Announcement)> {
        let is_new = |it: &&Identity| it.card.roster.lineage != self.in_force.card.roster.lineage;
        let holder = (self.waiting.as_ref().filter(is_new)).unwrap_or(&self.in_force);
        let recipient = holder.open_recipient()?.context(
            "an earlier release provisioned this station: carry one epoch to it by hand",
        )?;
        let announced = recipient.verify(bytes)?;
        Ok((recipient, announced))
    }

    /// Keeps the latest announcement that shuts the station out. A torn copy fails its signature.
    fn keep_refused(&self, bytes: &[u8]) -> Result<()> {
        let file = self.folder.refused_announcement();
        let serial = |bytes: &[u8]| self.verify(bytes).ok().map(|it| it.1.serial());
        if fs::read(&file).ok().and_then(|kept| serial(&kept)) < serial(bytes) {
            absent_is_fine(fs::remove_file(&file))?;
            fs::write(&file, bytes)?;
            crate::folder::sync(&file)?;
            crate::folder::sync(&self.folder.identity())?;
        }
        Ok(())
    }
}

pub(super) fn check_succession(old: &Identity, new: &Identity) -> Result<()> {
    let path = new.path.display();
    ensure!(
        new.fleet_id() == old.fleet_id(),
        "{path} belongs to another fleet: provision a new epoch with --after"
    );
    ensure!(
        new.id() == old.id(),
        "{path} is for station {}, but this is station {}",
        new.id(),
        old.id()
    );
    ensure!(
        (new.role() == Role::Rover) == (old.role() == Role::Rover),
        "{path} is for a station of another role"
    );
    ensure!(
        (old.fleet.fields().iter()).all(|field| new.fleet.fields().contains(field)),
        "{path} lacks an input field of this station's store"
    );
    check_order(new.fleet.epoch() > old.fleet.epoch(), &new.card.roster, old)
}

fn check_order(is_later: bool, new: &Roster, old: &Identity) -> Result<()> {
    ensure!(
        is_later,
        "epoch {} from run {} does not come after epoch {}, which this station has from run {}: make the next one --after that",
        new.epoch,
        new.first_run,
        old.fleet.epoch(),
        old.first_run()
    );
    Ok(())
}

//! What a running station is to expect, by what its folder holds.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::chain::is_wanted;
use quiet_mesh_core::{Allowance, Catalog, Fountain, Run, Serial, abridge};

use super::epochs::{Epochs, Refused, holds_only, refused_in};
use super::{Identity, Roster, ShutOut, Unwanted, install_announcement};
use crate::Folder;

/// What a station's folder holds beyond the epoch that it runs.
#[derive(Default)]
pub(crate) struct Outlook {
    /// The epochs that it will play, in order.
    pub waiting: Vec<Identity>,
    /// Those that it may be alone in having. It stays with its fleet, and offers them until that has them.
    pub unspread: Vec<Identity>,
    /// Any of `waiting` that it may be alone in having.
    pub unechoed: Vec<Serial>,
    /// The first that it will be silent in.
    pub shut_out: Option<ShutOut>,
    /// Those of its epochs, with keys or without, that no other is meant to cancel.
    pub serials: Vec<Serial>,
    pub offers: Vec<Offer>,
    /// At a fixed station, the whole announcement of the first that it will play, and that one's first run.
    pub successor: Option<(Fountain, Run)>,
}

/// An announcement for the courier.
pub(crate) struct Offer {
    pub fountain: Fountain,
    pub allowance: Allowance,
    /// The station starts to pass it on only while its next run is at most this one.
    pub until: Run,
    /// Whether the station has that epoch's keys.
    pub is_joined: bool,
}

impl Offer {
    /// None if `whole` is empty. A fence has also delivered the `waiting` epochs, so one of those may abridge it.
    pub fn new(
        serial: Serial,
        whole: &[u8],
        running: &Identity,
        waiting: &[&Identity],
    ) -> Option<Self> {
        let is_delivered = |it: &&Identity| running.fleet.fence().is_some() && it.is_delivered();
        let before =
            (waiting.iter().copied().filter(is_delivered)).rfind(|it| it.serial() < serial);
        // A station that has lost its epoch's files can still send the whole.
        let short = |by: &Identity| abridge(whole, &by.common_text().unwrap_or_default());
        let forms = [running].into_iter().chain(before).map(short);
        let fountain = Fountain::new(serial, &forms.min_by_key(Vec::len)?)?;
        Some(Offer {
            allowance: Allowance::of(&running.fleet, fountain.len),
            fountain,
            until: Run::MAX,
            is_joined: false,
        })
    }
}

impl Outlook {
    pub fn read(folder: &Folder, running: &Identity, catalog: &Catalog) -> Result<Self> {
        if holds_only(folder, running) {
            return Ok(Outlook {
                serials: vec![running.serial()],
                ..Outlook::default()
            });
        }
        // Each is tried again: a new program, or an epoch that was missed, may have made it possible.
        let retry = |(path, bytes): (PathBuf, Vec<u8>)| {
            let error = install_announcement(folder, &bytes, catalog).err()?;
            if error.is::<Unwanted>() {
                drop(fs::remove_file(path));
            }
            Some((error, bytes))
        };
        let errors = Vec::from_iter(refused_in(folder).filter_map(retry));
        let epochs = Epochs::lock(folder, catalog)?;
        let unspread = Vec::from_iter(
            epochs
                .waiting
                .iter()
                .filter(|it| it.is_unspread())
                .map(Identity::serial),
        );
        let is_sure = |it: &Roster| !unspread.contains(&it.serial());
        let all = Vec::from_iter(epochs.rosters().map(Roster::link));
        let sure = Vec::from_iter(epochs.rosters().filter(|it| is_sure(it)).map(Roster::link));
        // The folder's epoch in force is another if that has mended it, or if it is read-only.
        let is_to_come = |it: &Roster| {
            let (held, from_ns) = match is_sure(it) {
                true => (&sure, i128::MIN),
                false => (&all, running.fleet.link().start.ns),
            };
            it.epoch > running.fleet.epoch() && is_wanted(&it.link(), held, from_ns)
        };
        let is_meant = |it: &&Roster| is_wanted(&it.link(), &all, i128::MIN);
        let serials = Vec::from_iter(epochs.rosters().filter(is_meant).map(Roster::serial));
        let refused = Vec::from_iter(epochs.refused.iter().filter(|it| is_to_come(&it.roster)));
        let waiting = [epochs.in_force].into_iter().chain(epochs.waiting);
        let is_begun = |it: &Identity| it.fleet.epoch() > running.fleet.epoch() && it.is_entered();
        let waiting =
            Vec::from_iter(waiting.filter(|it| is_to_come(&it.card.roster) || is_begun(it)));

        let shut_out = refused.first().map(|refused| {
            let error = errors
                .iter()
                .find(|it| it.1 == refused.bytes)
                .map(|it| &it.0);
            let reason = error.map(|it| {
                (it.downcast_ref::<ShutOut>()).map_or(format!("{it:#}"), |it| it.reason.clone())
            });
            let before = waiting
                .iter()
                .rfind(|it| it.fleet.epoch() < refused.roster.epoch);
            ShutOut {
                epoch: refused.roster.epoch,
                first_run: before
                    .unwrap_or(running)
                    .fleet
                    .link()
                    .start
                    .run_at(&refused.roster.start()),
                reason: reason.unwrap_or_default(),
            }
        });
        let meant = Vec::from_iter(waiting.iter().filter(|it| serials.contains(&it.serial())));
        let offer = |it: &&Refused| Offer::new(it.roster.serial(), &it.bytes, running, &meant);
        let mut offers = Vec::from_iter(refused.iter().filter_map(offer));
        for epoch in &waiting {
            let Some(mut offer) =
                Offer::new(epoch.serial(), &epoch.announcement()?, running, &meant)
            else {
                continue;
            };
            offer.is_joined = true;
            if epoch.is_caught_up() {
                offer.until = running
                    .run_at_start_of(epoch)
                    .saturating_sub(offer.allowance.forced);
            }
            offers.push(offer);
        }
        offers.retain(|it| serials.contains(&it.fountain.serial));
        let (unspread, waiting): (_, Vec<_>) =
            (waiting.into_iter()).partition(|it| !is_sure(&it.card.roster));
        let whole = |next: &Identity| {
            running.fleet.index_of(running.id())?;
            let fountain = Fountain::new(next.serial(), &next.announcement().ok()?)?;
            Some((fountain, running.run_at_start_of(next)))
        };
        Ok(Outlook {
            successor: waiting.first().and_then(whole),
            unspread,
            unechoed: (waiting.iter().filter(|it| it.may_be_held_alone()))
                .map(Identity::serial)
                .collect(),
            shut_out: (waiting.first().and_then(|next| left_behind(running, next))).or(shut_out),
            waiting,
            serials,
            offers,
        })
    }
}

/// A station that comes back with `next` is silent until then, if the others have gone on without asking for
/// its vote. It may be of a second quorum.
fn left_behind(running: &Identity, next: &Identity) -> Option<ShutOut> {
    let (epoch, roster) = (running.fleet.epoch(), &next.card.roster);
    (roster.floor.epoch > epoch && !roster.has_stayed_since(epoch, running.id())).then(|| ShutOut {
        epoch: roster.floor.epoch,
        first_run: 0,
        reason: format!(
            "it waits for epoch {}, from run {}",
            roster.epoch, roster.first_run
        ),
    })
}

#[cfg(test)]
mod tests;

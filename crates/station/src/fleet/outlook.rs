//! What a running station is to expect, by what its folder holds.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::Catalog;
use quiet_mesh_core::change::{Pending, Refusal, Source, Standing};

use super::epochs::{Epochs, holds_only, refused_in};
use super::install::{Arrival, install_announcement};
use super::{Identity, ShutOut};
use crate::Folder;

/// What a station's folder holds beyond the epoch that it runs.
#[derive(Default)]
pub(crate) struct Outlook {
    pub pending: Option<Pending>,
    /// Empty if that went by hand.
    pub announcement: Vec<u8>,
    /// None if the station has no keys for it.
    pub identity: Option<Identity>,
    /// Why and from when it will be silent.
    pub shut_out: Option<ShutOut>,
}

impl Outlook {
    pub fn read(folder: &Folder, running: &Identity, catalog: &Catalog) -> Result<Self> {
        if holds_only(folder, running) {
            return Ok(Outlook::default());
        }
        // It is tried again: a new program, or an epoch that was missed, may have made it possible.
        let retry = |(path, bytes, standing): (PathBuf, Vec<u8>, _)| {
            let source = match standing {
                Standing::Offered => Source::Offer,
                Standing::Committed => Source::Beacon,
            };
            let error = install_announcement(folder, &bytes, Arrival::by(source), catalog).err()?;
            if matches!(error.downcast_ref(), Some(Refusal::Superseded(_))) {
                drop(fs::remove_file(path));
            }
            Some((bytes, error))
        };
        let errors = Vec::from_iter(refused_in(folder).filter_map(retry));
        let mut epochs = Epochs::lock(folder, catalog)?;
        // The folder's epoch in force is another if that has mended it, or if it is read-only.
        if epochs.in_force.fleet.epoch() > running.fleet.epoch() {
            return Self::with_keys(running, epochs.in_force, Standing::Committed);
        }
        epochs
            .waiting
            .retain(|it| it.fleet.epoch() > running.fleet.epoch());
        epochs
            .refused
            .retain(|it| it.roster.epoch > running.fleet.epoch());
        let Some(pending) = epochs.pending() else {
            return Ok(Outlook::default());
        };
        let serial = pending.epoch.serial;
        if let Some(next) = epochs.waiting.into_iter().find(|it| it.serial() == serial) {
            return Self::with_keys(running, next, pending.standing);
        }
        let refused = (epochs
            .refused
            .into_iter()
            .find(|it| it.roster.serial() == serial))
        .expect("a pending epoch is on the disk");
        let error = errors.into_iter().find(|it| it.0 == refused.bytes);
        let reason = error.map(|(_, it)| {
            (it.downcast_ref::<ShutOut>()).map_or(format!("{it:#}"), |it| it.reason.clone())
        });
        Ok(Outlook {
            pending: Some(pending),
            shut_out: Some(ShutOut::of(&refused.roster, reason.unwrap_or_default())),
            announcement: refused.bytes,
            identity: None,
        })
    }

    fn with_keys(running: &Identity, next: Identity, standing: Standing) -> Result<Self> {
        Ok(Outlook {
            pending: Some(next.card.roster.pending(standing, true)),
            announcement: next.announcement.clone(),
            shut_out: left_behind(running, &next),
            identity: Some(next),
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
            roster.epoch, roster.not_before
        ),
    })
}

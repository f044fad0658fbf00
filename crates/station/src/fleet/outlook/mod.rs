//! What a running station is to expect, by what its folder holds.

use anyhow::Result;
use quiet_mesh_core::{Catalog, Fountain, Run, Serial};

use super::epochs::Epochs;
use super::{Identity, Roster, install_announcement};
use crate::Folder;

/// An epoch that the operator has signed, and that the fleet plays without this station.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this station cannot join epoch {epoch}, and is silent from run {first_run}: {reason}")]
pub(crate) struct ShutOut {
    epoch: u32,
    pub first_run: Run,
    reason: String,
}

/// What a station's folder holds beyond the epoch that it runs.
pub(crate) struct Outlook {
    pub next: Option<Identity>,
    pub shut_out: Option<ShutOut>,
    /// The latest epoch that the station knows of, with any announcement of one that is to come.
    pub latest: (Serial, Option<Fountain>),
}

impl ShutOut {
    pub(super) fn of(roster: &Roster, reason: String) -> Self {
        ShutOut {
            epoch: roster.epoch,
            first_run: roster.first_run,
            reason,
        }
    }
}

impl Outlook {
    pub fn read(folder: &Folder, running: &Identity, catalog: &Catalog) -> Result<Self> {
        // It is tried again: a new program, or an epoch that was missed, may have made it possible.
        let refused = std::fs::read(folder.refused_announcement()).ok();
        let error = refused.and_then(|it| install_announcement(folder, &it, catalog).err());
        let mut epochs = Epochs::lock(folder, catalog)?;
        let standing = epochs.standing();
        let (last, in_force) = (epochs.last(), &epochs.in_force);
        let refused = epochs
            .refused
            .as_ref()
            .filter(|_| standing.silent_from.is_some());
        let latest = match (standing.latest, refused) {
            (None, Some((bytes, it))) => (it.serial(), Fountain::new(it.serial(), bytes)),
            _ if last.serial() == running.serial() || last.is_forced() => (last.serial(), None),
            _ => (last.serial(), last.fountain()?),
        };
        let shut_out =
            standing
                .silent_from
                .map(|first_run| match (standing.latest, refused, error) {
                    (None, Some((_, roster)), Some(error)) => (error.downcast())
                        .unwrap_or_else(|error| ShutOut::of(roster, format!("{error:#}"))),
                    _ => ShutOut {
                        epoch: (last.card.roster.old_quorums.last())
                            .map_or(in_force.fleet.epoch(), |it| it.0),
                        first_run,
                        reason: format!(
                            "it waits for epoch {}, from run {}",
                            last.fleet.epoch(),
                            last.first_run()
                        ),
                    },
                });
        let next = match epochs.in_force.fleet.epoch() > running.fleet.epoch() {
            true => Some(epochs.in_force),
            false => standing.next.map(|place| epochs.waiting.swap_remove(place)),
        };
        Ok(Outlook {
            // A read-only folder does not show that the running epoch was entered.
            next: next.filter(|it| it.fleet.epoch() > running.fleet.epoch()),
            shut_out,
            latest,
        })
    }
}

#[cfg(test)]
mod tests;

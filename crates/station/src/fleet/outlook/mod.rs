//! What a running station is to expect, by what its folder holds.

use std::ops::Range;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Fountain, Run, Serial};

use super::epochs::Epochs;
use super::roster::serial;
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
    /// The epoch that the next one leads to.
    pub after_next: Option<Identity>,
    pub shut_out: Option<ShutOut>,
    /// The latest epoch that the station knows of, with any announcement of one that is to come.
    pub latest: (Serial, Option<Fountain>),
    /// The serials of an epoch that the latest knows to have committed, if the station lacks that.
    pub missed: Range<Serial>,
    /// The station starts to pass that on only while its next run is at most this one.
    pub offer_until: Run,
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
        let epochs = Epochs::lock(folder, catalog)?;
        let standing = epochs.standing();
        let (last, in_force) = (epochs.last(), &epochs.in_force);
        let refused = epochs
            .refused
            .as_ref()
            .filter(|_| standing.silent_from.is_some());
        let latest = match (standing.latest, refused) {
            (None, Some((bytes, it))) => (it.serial(), Fountain::new(it.serial(), bytes)),
            _ if last.serial() == running.serial() => (last.serial(), None),
            _ => (last.serial(), last.fountain()?),
        };
        let offer_until = match (standing.latest, &latest.1) {
            // No station has checked that the fleet can commit in it.
            (Some(_), _) if last.is_caught_up() && last.card.roster.is_outnumbered() => None,
            (Some(_), Some(fountain)) if last.is_caught_up() => {
                running.last_run_to_spread(fountain.len, last.first_run())
            }
            _ => Some(Run::MAX),
        };
        let latest = (latest.0, latest.1.filter(|_| offer_until.is_some()));
        let is_missed = |&epoch: &u32| {
            epoch > in_force.fleet.epoch() && epochs.all().all(|it| it.fleet.epoch() != epoch)
        };
        let missed = last.card.roster.committed_epoch().filter(is_missed);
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
        // An epoch that has mended the folder is its earliest, and still waits like any other.
        let is_superseded = standing.latest.is_some()
            && !in_force.is_entered()
            && !in_force.card.roster.leads_to(&last.card.roster);
        let mut waiting = Vec::from_iter(epochs.waiting.into_iter().map(Some));
        let mut take = |place: Option<usize>| waiting[place?].take();
        let next = match epochs.in_force.fleet.epoch() > running.fleet.epoch() && !is_superseded {
            true => Some(epochs.in_force),
            false => take(standing.next),
        };
        Ok(Outlook {
            // A read-only folder does not show that the running epoch was entered.
            next: next.filter(|it| it.fleet.epoch() > running.fleet.epoch()),
            after_next: take(standing.latest),
            shut_out,
            latest,
            missed: missed.map_or(0..0, |it| serial(it, 0)..serial(it + 1, 0)),
            offer_until: offer_until.unwrap_or(0),
        })
    }
}

#[cfg(test)]
mod tests;

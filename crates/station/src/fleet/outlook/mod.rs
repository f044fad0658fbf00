//! What a running station is to expect, by what its folder holds.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_core::chain::is_wanted;
use quiet_mesh_core::{Catalog, Fountain, Run, Serial, runs_to_spread};

use super::epochs::{Epochs, holds_only, refused_in};
use super::{Identity, Roster, ShutOut, Unwanted, install_announcement};
use crate::Folder;

/// What a station's folder holds beyond the epoch that it runs.
#[derive(Default)]
pub(crate) struct Outlook {
    /// The epochs that it will play, in order.
    pub waiting: Vec<Identity>,
    /// The first that it will be silent in.
    pub shut_out: Option<ShutOut>,
    /// Those of all its epochs, with keys or without.
    pub serials: Vec<Serial>,
    pub offers: Vec<Offer>,
}

/// An announcement for the courier.
pub(crate) struct Offer {
    pub fountain: Fountain,
    /// The runs that it takes to spread.
    pub runs: Run,
    /// The station starts to pass it on only while its next run is at most this one.
    pub until: Run,
    /// Whether the station has that epoch's keys.
    pub is_joined: bool,
}

impl Offer {
    pub fn new(fountain: Fountain, running: &Identity) -> Self {
        Offer {
            runs: runs_to_spread(&running.fleet, fountain.len),
            fountain,
            until: Run::MAX,
            is_joined: false,
        }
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
        let held = Vec::from_iter(epochs.rosters().map(Roster::link));
        // The folder's epoch in force is another if that has mended it, or if it is read-only.
        let is_to_come = |it: &Roster| {
            it.epoch > running.fleet.epoch() && is_wanted(&it.link(), &held, i128::MIN)
        };
        let serials = epochs.rosters().map(Roster::serial).collect();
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
        let fountains = refused
            .iter()
            .filter_map(|it| Fountain::new(it.roster.serial(), &it.bytes));
        let mut offers = Vec::from_iter(fountains.map(|it| Offer::new(it, running)));
        for epoch in &waiting {
            offers.extend(epoch.fountain()?.map(|fountain| {
                Offer {
                    until: match epoch.is_caught_up() {
                        true => running
                            .last_run_to_spread(fountain.len, running.run_at_start_of(epoch))
                            .unwrap_or(0),
                        false => Run::MAX,
                    },
                    is_joined: true,
                    ..Offer::new(fountain, running)
                }
            }));
        }
        Ok(Outlook {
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

//! Whether an epoch that is given to one station can reach the others before its first run.

use anyhow::{Result, ensure};
use quiet_mesh_core::{Catalog, Run};

use super::courier::{CAUGHT_UP, UNECHOED, UNSPREAD};
use super::epochs::{Epochs, current};
use super::install::{check_knows, install_marked, of_another_chain};
use super::{Installed, RadioClock, Recovery, Roster};
use crate::Folder;

/// What a station does with an announcement that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spreading {
    /// It passes it on at once.
    PassedOn,
    /// It waits until it sees most of the fleet in that epoch.
    Withheld,
    /// It does the one or the other, once it has the time.
    Undecided,
}

/// An announcement that was made in ignorance of a waiting epoch would undo that, though it be a theft.
fn check_knows_every_epoch(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (signer, announced) = epochs.verify(bytes)?;
    let new = announced.roster(&signer.card.roster);
    check_knows(&new, epochs.rosters())?;
    // Release 0.3.0 gave a number again on purpose, and named no ancestry.
    let is_unknown = |it: &&Roster| {
        !new.ancestors.is_empty()
            && it.lineage == new.lineage
            && new.displaces(it)
            && it.serial() != new.serial()
    };
    epochs
        .rosters()
        .find(is_unknown)
        .map_or(Ok(()), of_another_chain)
}

/// Installs an announcement that enters the mesh at this station.
pub fn hand_announcement(folder: &Folder, bytes: &[u8], catalog: &Catalog) -> Result<Installed> {
    check_knows_every_epoch(folder, bytes, catalog)?;
    let in_force = current(folder, catalog)?;
    let (own, announced) = (&in_force.card.roster, in_force.verify(bytes));
    // With no fence only a station that runs is asked to spread it, and under three rovers none may be left
    // to answer. A fleet that is late for a longer period waits for its run numbers.
    let may_be_late =
        announced.is_some_and(|it| it.roster(own).start().period_ns <= own.start().period_ns);
    let is_answered = own.fence.is_some() || folder.is_in_use() && in_force.fleet.rovers() > 2;
    install_marked(
        folder,
        (bytes, Recovery::default()),
        is_answered.then_some(if may_be_late { UNSPREAD } else { UNECHOED }),
        catalog,
    )
}

/// Installs an announcement that the other stations are said to have. `next_run` is as above. A station
/// that has just played a run with the fleet, from that epoch's first on, shows that they do not.
pub fn catch_up(
    folder: &Folder,
    (bytes, recovery): (&[u8], Recovery),
    (next_run, run_with_fleet): (Option<Run>, Option<Run>),
    catalog: &Catalog,
) -> Result<(Installed, Spreading)> {
    check_knows_every_epoch(folder, bytes, catalog)?;
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, (signer, announced)) = (&epochs.in_force, epochs.verify(bytes)?);
    let new = announced.roster(&signer.card.roster);
    let is_new = !epochs.holds(&announced.enclosure.key_id) && epochs.check_is_wanted(&new).is_ok();
    let first_run = in_force.fleet.link().start.run_at(&new.start());
    let is_disproved = run_with_fleet >= Some(first_run);
    ensure!(
        !(is_new && is_disproved),
        "the other stations do not have this epoch: this one has just played a run with them in epoch {}, and has not heard of it. Make an epoch --after it with a later --first-run, and give it without --catch-up",
        in_force.fleet.epoch()
    );
    ensure!(
        !(epochs.holds(&announced.enclosure.key_id)
            && recovery.clock == RadioClock::Behind
            && in_force.fleet.epoch() == new.epoch
            && in_force.is_past(&new)),
        "this station is in that epoch already, and its clock is behind what it has seen. Mend the clock or wait for it, or else give the station a new epoch"
    );
    let until = first_run.checked_sub(in_force.allowance(bytes)?.forced);
    let mark = is_new.then_some(CAUGHT_UP);
    let spreading = match next_run {
        _ if !is_new && !epochs.last().is_caught_up() => Spreading::PassedOn,
        None => Spreading::Undecided,
        Some(_) if next_run <= until => Spreading::PassedOn,
        Some(_) => Spreading::Withheld,
    };
    drop(epochs);
    Ok((
        install_marked(folder, (bytes, recovery), mark, catalog)?,
        spreading,
    ))
}

//! A change that a theft has gone ahead of is signed again, once the theft is in force.
//!
//! It cannot ride on the theft: that would take longer to spread, and would never lapse.

use anyhow::{Result, ensure};
use quiet_mesh_core::Catalog;
use quiet_mesh_station::{OperatorFolder, OperatorFolders, Roster};

use super::field::{Change, Target};
use super::repeats::{asked, earlier};
use super::request::Request;
use super::step::{Look, Step};
use super::thefts::Thefts;
use super::via::Via;

/// Repeats the command of the last change that these folders have made beside the `theft`, and does not wait for it.
/// The theft has succeeded either way, so a failure is only told.
pub(super) fn sign_again(theft: &Roster, target: &Target, catalog: &Catalog) {
    if let Err(error) = repeat_command(theft, target, catalog) {
        eprintln!(
            "warning: the change that this has gone ahead of is dropped, so repeat its command: {error:#}"
        );
    }
}

fn repeat_command(theft: &Roster, own: &Target, catalog: &Catalog) -> Result<()> {
    let mut folders = OperatorFolders::around(&own.fleet)?;
    let _turn = folders.take_turn()?;
    let is_overtaken = |it: &&OperatorFolder| {
        let it = &it.roster;
        it.is_rival_of(theft) && it.epoch < theft.epoch && !it.is_theft && !it.is_forced
    };
    let overtaken = folders.all().iter().filter(is_overtaken);
    let Some((lost, request)) = overtaken
        .rev()
        .find_map(|it| Some((it, Request::of(it.path())?)))
    else {
        return Ok(());
    };
    let mut via = Via::open(own.via(), &folders, catalog)?;
    let has_lapsed = via.is_too_late_for(&lost.roster);
    // It was no longer under way as the theft came.
    if has_lapsed && lost.roster.as_successor().last_run < Some(theft.not_before) {
        return Ok(());
    }
    let mut change: Change = serde_json::from_value(request.command)?;
    let target = change.target_mut();
    (target.fleet, target.via) = (own.fleet.clone(), own.via.clone());
    (target.wait, target.json) = (false, own.json);
    let last = &via.parent.roster;
    ensure!(
        request.asked.is_some() && asked(&change, last)? == request.asked,
        "its file is gone or has changed"
    );
    // A repeat has come first.
    if earlier(&change, &via, &folders)?.is_none_or(|it| it.roster != lost.roster) {
        return Ok(());
    }
    ensure!(!has_lapsed, "it was due too long ago");
    // It would give the id back, or shut the theft's spare out.
    let is_stolen = |id| !last.is_active(id) || last.joined_in(id) == theft.epoch;
    ensure!(
        !matches!(&change, Change::Replace { id, .. } if last.find(id).is_ok_and(is_stolen)),
        "that station is out already"
    );
    let look = Look {
        change: &mut change,
        via: &mut via,
        folders: &folders,
        thefts: &mut Thefts::read(&folders)?,
        signed: &mut Vec::new(),
        told: &[],
    };
    let Step::Tell(outcome) = look.take_step()? else {
        anyhow::bail!("another is under way");
    };
    // It stays untold, so an operator who repeats it later does not have it twice.
    eprintln!(
        "Epoch {} gave way to this theft, and is signed again.",
        lost.roster.epoch
    );
    outcome.report(&change, &via)
}

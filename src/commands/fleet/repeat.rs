//! How a `fleet` command knows that it is a repeat, and finishes the earlier one.

use anyhow::Result;
use quiet_mesh_core::Role;
use quiet_mesh_station::{Folder, OperatorFolder, Roster, TooSoon};

use super::field::Change;
use super::issue::{Via, announcement};
use super::outcome::Outcome;
use super::place::Place;
use super::request::{self, Request};
use super::via::{has_every_result, unseen_since};

/// The epoch that an earlier command made for the same change.
pub(super) struct Earlier<'a> {
    pub made: &'a OperatorFolder,
    pub with_change: Vec<Roster>,
}

impl Earlier<'_> {
    pub(super) fn is_in(&self, epoch: &OperatorFolder) -> bool {
        self.with_change
            .iter()
            .any(|it| it.epoch == epoch.roster.epoch)
    }
}

impl Change {
    /// Tells this change from any other.
    pub(super) fn asked(&self, roster: &Roster) -> Result<Option<String>> {
        Ok(match self {
            Change::Add { positions, .. } => request::with_file("add", positions),
            Change::Replace { id, .. } => Some(format!("replace {}", roster.find(id)?)),
            Change::Stolen { id, .. } => Some(format!("stolen {}", roster.find(id)?)),
            Change::Move { to, .. } => to.asked(),
        })
    }

    /// The epochs that have the change for which one was `made`, from that one.
    pub(super) fn epochs_with(&self, via: &Via, made: &OperatorFolder) -> Result<Vec<Roster>> {
        let made = &made.roster;
        let Change::Stolen { id, .. } = self else {
            return via.home.descendants(made, None);
        };
        let (id, before) = (made.find(id)?, made.epoch.saturating_sub(1));
        via.home
            .descendants(made, Some(&|it| !it.has_stayed_since(before, id)))
    }

    /// None unless this command is a repeat. Once new hardware has left, the same words ask for more.
    pub(super) fn earlier<'a>(
        &self,
        via: &'a Via,
        planned: &[&'a OperatorFolder],
    ) -> Result<Option<Earlier<'a>>> {
        let latest = match self {
            Change::Stolen { id, .. } => via.latest_with(id),
            _ => via.latest(),
        };
        let asked = self.asked(&latest.roster)?;
        let same = via.all.iter().rfind(|it| {
            asked.is_some() && Request::of(&it.path()).is_some_and(|it| it.asked == asked)
        });
        let made = match (self, same) {
            (Change::Stolen { id, .. }, _)
                if latest.roster.role(latest.roster.find(id)?) == Role::Retired =>
            {
                let is_out = |it: &&OperatorFolder| {
                    let has_lost_row = it.roster.epoch > latest.roster.epoch;
                    (it.roster.find(id))
                        .map_or(has_lost_row, |id| it.roster.role(id) == Role::Retired)
                };
                planned.iter().copied().rev().take_while(is_out).last()
            }
            (Change::Stolen { id, .. }, _)
                if latest.roster.role(latest.roster.find(id)?) == Role::Rover =>
            {
                None
            }
            (Change::Move { .. }, Some(made)) => {
                // A move that has been told is repeated in order to free the old ground's relays.
                let is_unfinished =
                    request::is_untold(&made.path()) && made.roster.fence == latest.roster.fence;
                let scenario = |is_made| self.edit(latest, via, is_made).map(|it| it.scenario);
                (is_unfinished || scenario(false)? == scenario(true)?).then_some(made)
            }
            (_, Some(made)) => self.has_unused_folders(via, made)?.then_some(made),
            (_, None) => None,
        };
        let earlier = |made| {
            Ok(Earlier {
                made,
                with_change: self.epochs_with(via, made)?,
            })
        };
        made.map(earlier).transpose()
    }

    /// Hands over what an `earlier` command has made. None if it is too late for that.
    pub(super) fn finish(
        &self,
        via: &Via,
        planned: &[&OperatorFolder],
        earlier: &Earlier,
        place: &mut Place,
    ) -> Result<Option<Outcome>> {
        let (made, last) = (earlier.made, place.edit.last);
        if let Change::Stolen { id, .. } = self {
            last.note_theft(last.roster.find(id)?, made.roster.epoch)?;
        }
        if request::is_untold(&made.path()) || made.roster.epoch > via.status.epoch {
            place.edit.crew = Request::of(&made.path()).unwrap_or_default().crew;
        }
        let is_owed = |it: &&OperatorFolder| {
            let is_to_come =
                it.roster.epoch > via.status.epoch && Request::of(&it.path()).is_some();
            earlier.is_in(it) && (via.seen.holds(&it.roster) || is_to_come)
        };
        let mut owed = Vec::from_iter(planned.iter().copied().filter(is_owed));
        let is_on_the_air = |it: &OperatorFolder| {
            it.announcement().is_some() || it.roster.epoch <= via.status.epoch
        };
        let Some(&given) = owed
            .first()
            .filter(|it| it.roster.epoch <= last.roster.epoch && is_on_the_air(it))
        else {
            return Ok(None);
        };
        // A theft can outrun the epochs that it has made again. Those of later commands are theirs to repeat.
        if via.seen.holds(&given.roster) {
            owed.retain(|it| {
                it.roster.epoch == given.roster.epoch
                    || Request::of(&it.path()).is_some_and(|it| it.asked.is_none())
            });
        }
        for epoch in owed.iter().filter(|it| !via.seen.holds(&it.roster)) {
            match via.check_is_in_time(&announcement(epoch)?) {
                Err(error) if error.is::<TooSoon>() => return Ok(None),
                checked => checked?,
            }
        }
        via.hand_over(&owed)?;
        Ok(Some(Outcome {
            made: made.clone(),
            given: given.roster.clone(),
            is_repeat: true,
        }))
    }

    /// Whether `epoch` made the only folders for its new hardware, all are still there, and no copy of one
    /// has been in a run.
    fn has_unused_folders(&self, via: &Via, epoch: &OperatorFolder) -> Result<bool> {
        let (made, latest) = (&epoch.roster, &via.latest().roster);
        let (new, client) = (made.new_hardware(), via.folder.client());
        let is_unused = |id: &_| {
            let folder = Folder::of(&epoch.path(), *id);
            latest.joined.get(id) == Some(&made.epoch)
                && folder.path().exists()
                && !folder.has_started()
        };
        let is_in_force = via.status.epoch >= made.epoch;
        let has_begun = is_in_force && via.status.last_run >= Some(made.first_run);
        let unseen = || unseen_since(&client, made.first_run, new.clone());
        let seems_unused = !new.is_empty()
            && new.iter().all(is_unused)
            && (!has_begun || unseen().as_ref() == Some(&new));
        // In doubt, no rover is added twice, and hardware is shut out again.
        if !seems_unused || matches!(self, Change::Add { .. }) {
            return Ok(seems_unused);
        }
        let gave_no_other = |it: &Roster| {
            it.has_operator_key_of(made)
                && new.iter().all(|id| it.joined.get(id) <= Some(&made.epoch))
        };
        // The fleet had not begun it in a run that the station played with it in an earlier epoch.
        let played_before = via.status.last_run.filter(|_| !is_in_force);
        let from = made.first_run.max(played_before.map_or(0, |it| it + 1));
        Ok(epoch.successors()?.iter().all(gave_no_other)
            && has_every_result(&client, &via.status, from))
    }
}

//! What a `fleet` command does after one look at the station.
//!
//! 1. A change is done only if the epoch in force has it, a commit has shown that epoch, and no pending one undoes it.
//! 2. The same words hand over the same epoch for as long as that can take force.
//! 3. Any other change waits its turn. A theft goes ahead only of a change that cannot beat it.
//! 4. Whatever is signed also shuts out all that is listed as stolen.

use std::collections::BTreeSet;

use anyhow::Result;
use quiet_mesh_core::{Serial, StationId};
use quiet_mesh_station::{OperatorFolder, OperatorFolders, Roster};

use super::draft::Draft;
use super::field::Change;
use super::handover::{finish_last, hand_over_again, has_never_left, note_displaced};
use super::outcome::{Outcome, Stage};
use super::prospects::{may_still_be_played, prospects, void_folders};
use super::repeats::{earlier, in_force, is_done, name_by_ids};
use super::request::Request;
use super::rounds::check_no_round_waits;
use super::thefts::Thefts;
use super::via::{Footing, Via};

pub(super) enum Step {
    Tell(Box<Outcome>),
    /// Another change comes first.
    WaitFor(Box<Roster>),
    /// The station cannot show yet what is in force.
    AwaitRun,
}

/// All that a step goes by.
pub(super) struct Look<'a, 'b> {
    pub change: &'a mut Change,
    pub via: &'a mut Via<'b>,
    pub folders: &'a OperatorFolders,
    pub thefts: &'a mut Thefts,
    /// It adds any epoch that it signs.
    pub signed: &'a mut Vec<Serial>,
    /// The epochs that the command has told of. One that the station has given up may still commit.
    pub told: &'a [Serial],
}

impl<'a> Look<'a, '_> {
    pub fn take_step(mut self) -> Result<Step> {
        if !matches!(self.change, Change::Force { .. }) {
            self.via.check_is_with_fleet()?;
        }
        let step = self.decide()?;
        if let (Step::WaitFor(other), Change::Stolen { fleet, .. }) = (&step, &*self.change)
            && !fleet.dry_run
            && let Ok(mut via) = self.via.after(other, self.folders)
        {
            // A fence spreads this follower while it commits the other. Whatever is in its way is met after the wait.
            let via = &mut via;
            drop(Look { via, ..self }.decide());
        }
        Ok(step)
    }

    fn decide(&mut self) -> Result<Step> {
        let (folders, is_dry) = (self.folders, self.change.target().dry_run);
        let outranked = match is_dry {
            true => None,
            false => finish_last(self.change, self.via, folders)?,
        };
        let (via, pending) = (&*self.via, self.via.pending.clone());
        pending.iter().try_for_each(|it| via.check_stays_in(it))?;
        let prospects = prospects(via, folders)?;
        if via.footing != Footing::Apart {
            // A theft or a forced vote must not wait for an answer, so in doubt they shut the hardware out.
            if !matches!(self.change, Change::Stolen { .. } | Change::Force { .. }) {
                self.thefts.check_is_clear(&via.parent.roster)?;
            }
            self.thefts.pin(&prospects)?;
        }
        if !name_by_ids(self.change, via, folders)? {
            return Ok(wait_for(pending.expect("only that has the station")));
        }
        let earlier = earlier(self.change, via, folders)?;
        if let Some(step) = self.find_made(earlier, &prospects)? {
            return Ok(step);
        }
        check_no_round_waits(self.change, self.via, folders)?;
        let mut draft = match pending {
            None => self.draft(&BTreeSet::new())?,
            Some(pending) => {
                self.via.parent.outrank(&pending);
                let has_lost_to_it =
                    outranked.is_some_and(|it| earlier.is_some_and(|own| own.roster == *it));
                match self.go_ahead(&pending, has_lost_to_it)? {
                    Some(draft) => draft,
                    None if is_dry => self.draft_for_later(&pending)?,
                    None => return Ok(wait_for(pending)),
                }
            }
        };
        draft.check_shows_no_rover(self.via)?;
        draft.edit.crew.extend(passed_over(self.via, folders));
        // Only a commit or the clock shows that an epoch has lost. A follower's parent has not begun.
        let has_lost = |it: &&OperatorFolder| {
            !self.via.is_early()
                && !self.via.parent.roster.follows(&it.roster)
                && prospects
                    .iter()
                    .all(|open| open.serial() != it.roster.serial())
        };
        let lost = earlier.filter(has_lost).filter(|_| !is_dry);
        (draft.edit.crew).extend(lost.map(void_folders).transpose()?.flatten());
        self.signed.push(draft.roster.serial());
        let outcome = draft.sign(self.change, self.via)?;
        let displaced = folders.all().iter().rfind(|it| self.via.holds(&it.roster));
        (displaced.filter(|_| !is_dry).into_iter())
            .try_for_each(|it| note_displaced(it, self.via))?;
        Ok(tell(outcome))
    }

    /// The step, if an epoch has the change already. The `earlier` one was made for the same words.
    fn find_made(
        &self,
        earlier: Option<&'a OperatorFolder>,
        prospects: &[Roster],
    ) -> Result<Option<Step>> {
        let (via, last) = (&*self.via, &self.via.parent.roster);
        let stolen = self.stolen_id()?;
        let keeps_thief =
            |it: &Roster| stolen.is_some_and(|id| self.thefts.still_in(it).contains(&id));
        if let Some(pending) = via.pending.as_ref().filter(|it| !keeps_thief(it)) {
            let own = self.folders.all().iter().rfind(|it| via.holds(&it.roster));
            let is_this = earlier.is_some_and(|it| via.holds(&it.roster));
            if is_this && via.is_too_late_for(pending) && !pending.is_forced {
                return Ok(Some(wait_for(pending.clone())));
            }
            if is_this || pending.is_theft && keeps_thief(last) {
                let Some(own) = own else {
                    return Ok(Some(tell(Outcome::nothing_to_do(pending, Stage::UnderWay))));
                };
                if !self.change.target().dry_run {
                    hand_over_again(own.path(), via)?;
                }
                return Ok(Some(tell(Outcome::repeat(own, Stage::UnderWay))));
            }
        }
        let made = in_force(self.change, via, self.folders)?;
        let has_it = match stolen {
            Some(_) => !prospects.iter().any(keeps_thief),
            None if made.is_some_and(|it| self.told.contains(&it.roster.serial())) => true,
            None => is_done(self.change, made, via, self.folders)?,
        };
        let is_thief_in_doubt = may_still_be_played(via, self.folders)
            .iter()
            .any(keeps_thief);
        Ok(has_it.then(|| match (via.footing, made) {
            _ if is_thief_in_doubt => Step::AwaitRun,
            (Footing::Settled, Some(made)) => tell(Outcome::repeat(made, Stage::InForce)),
            (Footing::Settled, None) => tell(Outcome::nothing_to_do(last, Stage::InForce)),
            _ => Step::AwaitRun,
        }))
    }

    fn stolen_id(&self) -> Result<Option<StationId>> {
        match &*self.change {
            Change::Stolen { id, .. } => self.via.parent.roster.find(id).map(Some),
            _ => Ok(None),
        }
    }

    /// It shuts out the listed hardware, and that of any `more` ids.
    fn draft(&self, more: &BTreeSet<StationId>) -> Result<Draft> {
        let stolen = &self.thefts.still_in(&self.via.parent.roster) | more;
        Draft::of(self.change, &stolen, self.via, self.folders)
    }

    fn draft_for_later(&self, pending: &Roster) -> Result<Draft> {
        let mut draft = self.draft(&BTreeSet::from_iter(self.stolen_id()?))?;
        draft.edit.crew.push(format!(
            "It would wait for epoch {}, which is due with run {}, and whose changes are left out of this.",
            pending.epoch, pending.not_before
        ));
        Ok(draft)
    }

    /// The draft of a theft or a forced vote that is to take the place of the `pending` change.
    fn go_ahead(&mut self, pending: &Roster, has_lost_to_it: bool) -> Result<Option<Draft>> {
        let (via, last) = (&*self.via, &self.via.parent.roster);
        let stolen = self.stolen_id()?;
        let may_go_first = match stolen {
            // Another theft's spares may be on their way to the field.
            Some(id) => {
                last.is_active(id)
                    && (!pending.is_theft
                        || pending.new_hardware().is_empty()
                        || via.is_passed_over)
            }
            None => matches!(self.change, Change::Force { .. }),
        };
        if !may_go_first || has_lost_to_it || !pending.has_operator_key_of(last) {
            return Ok(None);
        }
        if pending.is_theft {
            self.thefts.adopt(pending, last)?;
        }
        // The stolen hardware may be what the pending change brings. That has shut out the id's last too.
        let mut draft = self.draft(&BTreeSet::from_iter(stolen))?;
        let drops_a_theft = pending.is_theft
            && !self
                .thefts
                .still_in(&draft.roster)
                .is_subset(&self.thefts.still_in(pending));
        let can_win = can_beat(pending, &draft.roster, via, self.folders);
        if stolen.is_some() && (drops_a_theft || can_win) {
            return Ok(None);
        }
        let Roster {
            epoch,
            not_before: first_run,
            ..
        } = pending;
        let is_own =
            |it: &OperatorFolder| via.holds(&it.roster) && Request::of(it.path()).is_some();
        let signs_again =
            stolen.is_some() && self.change.target().wait && self.folders.all().iter().any(is_own);
        draft.edit.crew.push(match pending.is_theft {
            true => format!("This takes the place of epoch {epoch}, and shuts its stations out too."),
            false if signs_again => format!(
                "This goes ahead of epoch {epoch}, which was due with run {first_run}. That is dropped, with any folders that it made, and signed again once this is in force."
            ),
            false => format!(
                "This goes ahead of epoch {epoch}, which was due with run {first_run}. Once this is in force that is dropped, with any folders that it made, so repeat its command then."
            ),
        });
        Ok(Some(draft))
    }
}

fn tell(outcome: Outcome) -> Step {
    Step::Tell(Box::new(outcome))
}

fn wait_for(other: Roster) -> Step {
    Step::WaitFor(Box::new(other))
}

/// Whether a `rival` may commit before a `theft` of the same parent has spread.
fn can_beat(rival: &Roster, theft: &Roster, via: &Via, folders: &OperatorFolders) -> bool {
    let made = (folders.all().iter()).rfind(|it| it.roster.serial() == rival.serial());
    let has_stayed_away = via.is_passed_over && via.holds(rival);
    let has_lapsed = via.is_too_late_for(rival) && !via.holds(rival);
    let is_gone = has_lapsed || made.is_some_and(|it| has_never_left(it, via));
    rival.not_before <= theft.not_before && !is_gone && !has_stayed_away
}

/// Whether any rival that the station held, or that a command has made in these folders, still can.
pub(super) fn can_be_beaten(theft: &Roster, via: &Via, folders: &OperatorFolders) -> bool {
    let last = &via.parent.roster;
    let is_rival = |it: &&Roster| {
        it.serial() != theft.serial() && it.is_child_of(last) && it.has_operator_key_of(last)
    };
    // Nothing shows that a draft of `provision` was ever given to a station.
    let known = (folders.all().iter())
        .filter(|it| Request::of(it.path()).is_some())
        .map(|it| &it.roster)
        .chain(&via.pending);
    (known.filter(is_rival)).any(|it| can_beat(it, theft, via, folders))
}

/// A note, if `provision` has made a later epoch that the station lacks. Another station may have it.
fn passed_over(via: &Via, folders: &OperatorFolders) -> Option<String> {
    let last = folders
        .all()
        .last()
        .filter(|it| Request::of(it.path()).is_none())?;
    (last.roster.is_child_of(&via.parent.roster) && !via.holds(&last.roster)).then(|| {
        format!(
            "That station has not been given {}, so this has none of its changes. Only one of the two can take force.",
            last.path().display()
        )
    })
}

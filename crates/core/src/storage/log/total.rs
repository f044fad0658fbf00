//! Running totals. One says that a season's tally is at least so much, so it may come any number of times,
//! in any order, to any log. It needs no key, no date and no receipt: the row's value tells its fate. It is
//! taken only at the [revision](super::makeup) of the tally that it names.

use alloc::vec::Vec;
use core::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::change::Change;
use super::input::{Refusal, overflow};
use super::keeper::Keeper;
use super::key::Key;
use super::records::{Given, Logged, State};
use super::{Log, Stamp};
use crate::snapshot::count;
use crate::storage::store::Edit;
use crate::{Ack, Input, InputNumber, Receipt, Record, Run, Screened, Store, StoreError};

/// Whether a committed run has counted a total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TotalFate {
    /// The station knows of none that has. Its disk may be lost, so send the total again.
    Waiting,
    /// One has counted that much, or more.
    Counted,
}

/// How a tally stands against a total that the station has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TotalReport {
    /// Whether a run has counted the total. A correction may have taken from it since.
    pub fate: TotalFate,
    /// The tally that the station holds, which a greater total may have raised.
    pub tally: u32,
    /// How much of that the season's runs have counted, as far as the station knows.
    pub counted: u32,
    /// The last run that counted the rover, if `counted` is above 0.
    pub run: Option<Run>,
}

impl TotalReport {
    /// That of a total which nothing is known to have counted.
    pub fn waiting(tally: u32) -> Self {
        TotalReport {
            fate: TotalFate::Waiting,
            tally,
            counted: 0,
            run: None,
        }
    }
}

impl Keeper {
    /// Refuses a `total` that no run of its `season` can count, if `run` is the next, or that would hide an
    /// addition or undo a correction.
    pub(super) fn check_total(
        &self,
        screened: &Screened,
        (field, ahead): (usize, Option<&Log>),
        (season, total): (u32, u32),
        run: Run,
    ) -> Result<(), Refusal> {
        let (log, open_season) = (&self.log, self.fleet.season().max(self.log.season));
        let has_come = |from: Option<Run>| from.is_some_and(|it| it <= run);
        let revision = screened.input.revision;
        let is_held = log.season == season && total <= log.totals[field];
        if has_come(screened.shut_out_from) {
            Err(screened.too_late(Refusal::ShutOut))
        } else if screened.is_field_unproven {
            Err(Refusal::UnprovenField)
        } else if total > log.fields[field].stored_max() {
            Err(overflow(&log.fields[field]))
        } else if season < log.season {
            Err(log.refuse_total(season, field))
        // Only a new season's first commit tells what the old one has counted.
        } else if season != open_season || has_come(screened.new_season_from) && !is_held {
            Err(Refusal::AwaitsSeason(open_season))
        // It also tells which additions have gone on.
        } else if season > log.season {
            let is_empty = revision == 0 && ahead.is_some_and(|it| it.revisions.0[field] == 0);
            is_empty
                .then_some(())
                .ok_or(Refusal::AwaitsSeason(open_season))
        } else if revision == log.revisions.0[field] {
            Ok(())
        } else if self.standing.term().is_none() {
            Err(Refusal::Busy)
        } else {
            Err(log.refuse_revision(field))
        }
    }

    /// Appends a total, unless it is only a repeat.
    pub(super) fn take_total(
        &mut self,
        (field, ahead): (usize, Option<&Log>),
        revision: u32,
        (season, total): (u32, u32),
        run: Run,
        edit: &mut Edit,
    ) -> Ack {
        let (epoch, log) = (self.fleet.epoch(), &mut self.log);
        let (change, before) = (Change::Total { season, total }, log.totals[field]);
        let held = ahead.map_or(before, |it| it.totals[field]);
        // A lower one is a late repeat, unless it allows for a correction that went with another log.
        if total == held || total < held && log.gaps.is_empty() {
            return Ack::new(Receipt::unanswered(run), true);
        }
        let tally = change.apply(before.into(), log.season) as u32;
        log.set_total(run.max(count(log.row.run)), field, tally);
        log.last_pending_season = log.last_pending_season.max(season);
        let number = InputNumber {
            session: log.session.id,
            serial: log.session.taken,
        };
        let given = Given {
            run,
            number: Some(number),
        };
        log.readings[field] = Some(given);
        if season == log.season {
            log.note_change(field, before, change, number);
        }
        let logged = Logged {
            number,
            key: Key::None,
            field: log.fields[field].name.clone(),
            change,
            since: Stamp { epoch, run },
            given,
            told: log.last_due,
            due: log.last_due,
            state: State::Held,
            earliest: None,
            season: Some(log.season),
            revision,
            key_since: None,
            corrected: None,
        };
        log.append(&logged, edit);
        Ack::new(self.receipt(&logged, Receipt::default()), false)
    }
}

impl Log {
    /// What `season` counted in `field`, if it is over and the log saw its last row.
    pub(super) fn closed_tally(&self, season: u32, field: usize) -> Option<(Option<Run>, u32)> {
        let closed = self.closed.as_ref().filter(|it| it.season == season)?;
        Some((closed.run, closed.values[field]))
    }

    /// The answer to a total of an earlier `season` than its own.
    pub(super) fn refuse_total(&self, season: u32, field: usize) -> Refusal {
        Refusal::TotalOfClosedSeason {
            season,
            open_season: self.season,
            counted: self.closed_tally(season, field).map(|(_, tally)| tally),
        }
    }

    /// The answer to a total that does not name the revision of `field`.
    pub(super) fn refuse_revision(&self, field: usize) -> Refusal {
        Refusal::TallyChanged {
            tally: self.totals[field],
            revision: self.revisions.0[field],
        }
    }

    /// The run from which the tally has `total`, if that is the last which it has taken. Its writer follows it
    /// by repeating it, also after an addition or a correction.
    pub(super) fn as_last_total(
        &self,
        total: &Input,
        store: &dyn Store,
    ) -> Result<Option<Run>, StoreError> {
        let last = self
            .place_of(&total.field)
            .and_then(|it| self.readings[it]?.number);
        let place = last.map_or(Ok(None), |it| self.place_of_number(it, store))?;
        let last = place.map_or(Ok(None), |it| self.get(it, store))?;
        let is_same = |it: &Logged| {
            (it.change, it.revision, it.state) == (total.change, total.revision, State::Held)
                && it.own_season() >= Some(self.season)
        };
        Ok(last.filter(is_same).map(|it| it.due))
    }

    /// Whether a correction of the tally with this name waits for a run.
    pub(super) fn has_pending_correction(
        &self,
        field: &str,
        store: &dyn Store,
    ) -> Result<bool, StoreError> {
        self.has_pending(store, |it| {
            it.field == field && matches!(it.change, Change::Subtract(1..))
        })
    }

    /// How `field` stands against a `total` of `season` and `revision`, by the runs before `open_run`. If it is
    /// the [last](Self::as_last_total), it is `due` in that run. It may be `behind_correction`.
    pub(super) fn report_total(
        &self,
        field: usize,
        (season, total): (u32, u32),
        (revision, due, behind_correction): (u32, Option<Run>, bool),
        open_run: Run,
    ) -> Result<TotalReport, Refusal> {
        let is_outdated = season == self.season && revision != self.revisions.0[field];
        let (tally, (run, counted)) = match season.cmp(&self.season) {
            Ordering::Greater => (total, (None, 0)),
            Ordering::Equal if is_outdated && due.is_none() => {
                return Err(self.refuse_revision(field));
            }
            Ordering::Equal => (self.totals[field], (self.row.run, self.base[field])),
            Ordering::Less => match self.closed_tally(season, field) {
                // A lower one may have allowed for a correction that is void.
                Some((run, counted)) if counted == total || counted > total && revision == 0 => {
                    (counted, (run, counted))
                }
                _ => return Err(self.refuse_total(season, field)),
            },
        };
        let run = run.filter(|&it| it < open_run && counted > 0);
        let counted = run.map_or(0, |_| counted);
        // A correction that waits will take from what was counted, and this total may be what makes up for it.
        let is_counted = match is_outdated {
            true => due <= self.row.run.filter(|&it| it < open_run),
            false => total <= counted && !behind_correction,
        };
        let fate = match is_counted {
            true => TotalFate::Counted,
            false => TotalFate::Waiting,
        };
        Ok(TotalReport {
            fate,
            tally,
            counted,
            run,
        })
    }

    /// Drops the `totals` that the commit of `run` keeps the log from entering. Each comes with its place, and with
    /// how many corrections were dropped ahead of it. Returns how many it lists: the greatest of each tally since
    /// the last of those, unless there was none and its season has counted that much.
    pub(super) fn drop_totals(
        &mut self,
        mut totals: Vec<(u64, Logged, u32)>,
        run: Run,
        edit: &mut Edit,
    ) -> u64 {
        let parts = |it: &Logged| match (self.place_of(&it.field), it.change) {
            (Some(field), Change::Total { season, total }) => Some((field, season, total)),
            _ => None,
        };
        totals.sort_by_key(|(_, it, corrections)| {
            let rank = |(field, season, total)| (field, season, *corrections, total);
            core::cmp::Reverse(parts(it).map(rank))
        });
        let (mut listed, mut previous) = (Vec::new(), None);
        for (place, mut input, corrections) in totals {
            let (mut is_void, mut is_settled) = (false, true);
            if let Some((field, season, total)) = parts(&input) {
                let closed = self.closed_tally(season, field).map(|(_, tally)| tally);
                let counted = closed.or((season == self.season).then_some(self.base[field]));
                let is_greatest = previous.replace((field, season)) != Some((field, season));
                is_settled = !is_greatest || corrections == 0 && counted.unwrap_or(0) >= total;
                is_void = !is_settled && closed.is_some();
            }
            input.state = State::Dropped {
                run,
                is_void,
                is_settled,
            };
            edit.set(Record::Input(place), &input);
            listed.extend((!is_settled).then_some(place));
        }
        listed.iter().for_each(|&place| self.list(place, run));
        self.listed_totals.extend(&listed);
        listed.len() as u64
    }

    /// Stops listing each dropped total of `season` that this `total` of `field` makes up for: it is no greater,
    /// or of another `revision`.
    pub(super) fn settle_totals(
        &mut self,
        field: &str,
        (season, total): (u32, u32),
        revision: u32,
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        for place in core::mem::take(&mut self.listed_totals) {
            let Some(listed) = self.get(place, edit)?.filter(Logged::is_listed) else {
                continue;
            };
            match listed.change {
                Change::Total {
                    season: own,
                    total: less,
                } if listed.field == field
                    && own == season
                    && (less <= total || listed.revision != revision) =>
                {
                    self.settle(place, edit)?
                }
                _ => self.listed_totals.push(place),
            }
        }
        Ok(())
    }
}

//! One start's work on the log: what it signs its entries with, and the steps that change either.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::Range;

use super::follow::{Sight, Trial};
use super::loss::ListedKey;
use super::receipt::Receipt;
use super::records::Logged;
use super::standing::Standing;
use super::{Log, Stamp, Stint, Writer};
use crate::algorithms::{Values, shown};
use crate::basics::IS_SMALL;
use crate::snapshot::claim::{self, Basis, Claim, draw_salt, named, next_salt};
use crate::snapshot::rows::RowSalt;
use crate::snapshot::{Snapshot, count};
use crate::storage::store::Edit;
use crate::wire::mix::mix;
use crate::{Change, Fleet, Outcome, Record, Recovery, Run, StationId, Store, StoreError, Time};

/// A log that has had a gap within so many runs lets a copy keep the row. Each gap costs their id a run.
/// The second is for a log with an input that waits.
const RUNS_BETWEEN_GAPS: [Run; 2] = [128, 16];

/// The log, and how the process stands with its row. It changes only by a write.
#[derive(Clone)]
pub(crate) struct Keeper {
    pub fleet: Arc<Fleet>,
    pub id: StationId,
    pub log: Log,
    pub standing: Standing,
    /// The epoch and the term in which this start was last granted the row. A sleep does not forget it.
    pub granted: Option<(u32, Run)>,
    /// The session of the next input. Salts follow from it.
    pub session: u64,
    /// No other start has taken an input with this first run or a later one.
    pub sole_from: Run,
    /// Whether the store was older than the log at this start, until the rover has recovered.
    pub was_put_back: bool,
    /// Whether a write has failed since the last that succeeded. It may have landed.
    pub has_failed: bool,
    /// Whatever the clock says, no earlier run than this can be the next.
    pub sure_next_run: Run,
    /// Whether its next entry must have the next salt, since it has taken an input that receipts may say this one lacks.
    pub needs_next_salt: bool,
    /// The place of the first input that this start has dated by an unproven clock, since its last commit.
    pub unproven_from: Option<u64>,
    /// Whether the row that it was last granted did not fit a field together with the pending inputs.
    pub is_overflowing: bool,
    /// Up to which date the row is early, if this start has written it so.
    pub row_early_until: Run,
    /// Which rows the values of its last entry go on from.
    pub footing: Footing,
    /// The season for which this start has taken a salt that no entry of an earlier one had.
    pub salted_for: u32,
    /// What its last entry says that the tallies are [made of](super::makeup::Makeup).
    pub makeup: u32,
    /// The last run that this start has entered as the granted owner, under whichever salt.
    pub entered_as_owner: Option<Run>,
}

/// Which of the log's rows the values of an entry go on from. For a later season than the log's, they are what it
/// has beyond its own row.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Footing {
    /// Any.
    Sure,
    /// Its own, and those from this run on. One between may have counted more in the season that is over.
    NotBefore(Run),
    /// None. Only a commit can tell which inputs go on, so the entry must not count.
    Unknown,
}

/// What has happened at the node. Each step waits its turn for the disk.
#[derive(Clone)]
pub(crate) enum Step {
    /// The first reading of the clock, or the first after a sleep. Anything may have happened meanwhile.
    Wake {
        time: Time,
        is_first: bool,
        /// If the log is a backup from a wrong clock: the last run that is sure to have been next then.
        wrong_from: Option<Run>,
    },
    /// The next epoch, with a fresh salt.
    Adopt(Arc<Fleet>, u64),
    /// The clock was wrong beyond this time, and may have been from that run on.
    GoBack(Time, Run),
    /// A wrong clock has dated an input of some log to this run.
    DoubtUntil(Run),
    Enter(Run),
    /// A run's end, with what it says of the rover if it committed.
    End(Box<Outcome>, Option<Box<Sight>>),
    /// The keys of a later log, which is gone.
    Recall(Arc<[ListedKey]>),
    /// Takes dropped inputs off the list, for the client with this ticket.
    Settle(u64, Vec<u64>),
}

/// What the steps of one write leave to be told.
#[derive(Clone, Default)]
pub(crate) struct Ended {
    pub outcomes: Vec<Outcome>,
    /// The runs whose row does not fit a field together with the pending inputs.
    pub overflows: Vec<Run>,
    pub settled: Vec<u64>,
}

impl Hash for Keeper {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.log, self.standing, self.was_put_back).hash(state);
    }
}

impl Hash for Step {
    fn hash<H: Hasher>(&self, state: &mut H) {
        core::mem::discriminant(self).hash(state);
        match self {
            Step::Wake { time, .. } | Step::GoBack(time, _) => time.hash(state),
            Step::Enter(run) | Step::DoubtUntil(run) => run.hash(state),
            Step::End(outcome, sight) => (outcome, sight).hash(state),
            Step::Adopt(..) | Step::Recall(_) | Step::Settle(..) => {}
        }
    }
}

/// An earlier start's claims, and the runs of the first and the last.
pub(crate) struct EarlierStart {
    salt: claim::Salt,
    pub first: Run,
    last: Run,
}

impl Keeper {
    pub fn new(fleet: Arc<Fleet>, id: StationId, mut log: Log, salt: u64, is_first: bool) -> Self {
        let is_used = log.len > 0 || log.followed.is_some();
        let last_write = is_used.then_some(log.session.sole_runs.end);
        log.resumed_from = log.loss.as_ref().map_or(last_write, |it| it.after);
        let mut keeper = Keeper {
            session: mix(mix(salt, id.into()), log.session.id),
            fleet,
            id,
            log,
            standing: Standing::Owner(0, 0),
            granted: None,
            sole_from: Run::MAX,
            was_put_back: false,
            has_failed: false,
            sure_next_run: 0,
            needs_next_salt: false,
            unproven_from: None,
            is_overflowing: false,
            row_early_until: 0,
            footing: Footing::Sure,
            salted_for: 0,
            makeup: 0,
            entered_as_owner: None,
        };
        keeper.claim_after(None, is_first);
        keeper
    }

    /// Whether this start has yet to save a reading of the clock.
    pub fn is_fresh(&self) -> bool {
        self.sole_from == Run::MAX
    }

    /// Draws a salt that no receipt has yet, and numbers inputs afresh.
    fn claim_after(&mut self, since: Option<Run>, is_first: bool) {
        self.end_session(count(since));
        self.needs_next_salt = false;
        self.standing = Standing::Claimant {
            salt: draw_salt(mix(self.session, 0)),
            since,
            term: is_first.then_some(0),
        };
    }

    /// Goes on under the next salt, in the term that it has.
    fn change_salt_after(&mut self, run: Option<Run>) {
        let since = match self.standing {
            Standing::Owner(..) => run,
            Standing::Claimant { since, .. } => since,
        };
        let (salt, term) = (next_salt(self.standing.salt()), self.standing.term());
        (self.standing, self.needs_next_salt) = (Standing::Claimant { salt, since, term }, false);
    }

    /// Gives no number of this session again, since another disk may have.
    pub fn end_session(&mut self, run: Run) {
        self.session = mix(self.session, run);
    }

    /// Its values in `run`, if the log has that entry.
    pub fn entry(&self, run: Run) -> Option<Values> {
        let stint = self.log.stints.last()?;
        let is_logged = (stint.writer, self.log.entered) == (self.standing.writer(), Some(run));
        (is_logged && stint.epoch == self.fleet.epoch()).then_some(self.log.entry)
    }

    fn named_from(&self) -> Run {
        match self.footing {
            Footing::NotBefore(run) => run,
            Footing::Sure | Footing::Unknown => 0,
        }
    }

    /// Those that may have written its row, for all that the `snapshot` says, from the latest back.
    pub fn earlier_starts(&self, snapshot: &Snapshot, committed: Option<Run>) -> Vec<EarlierStart> {
        if matches!(self.standing, Standing::Owner(..)) {
            return Vec::new();
        }
        // With no commit to begin from, a name fits that salt's rows of any age. A narrow one could be another log's.
        let may_name =
            |salt| committed.is_some() || self.log.is_new || !RowSalt::of(salt).is_narrow();
        let (row, mut starts) = (snapshot.row(self.id).name, Vec::<EarlierStart>::new());
        let may_count = |it: &&Stint| {
            (Some(it.last) > snapshot.run() || it.wrote(row)) && it.first >= self.named_from()
        };
        for &Stint {
            writer,
            first,
            last,
            ..
        } in self.log.stints.iter().rev().filter(may_count)
        {
            match (writer, starts.last_mut()) {
                // A start has a stint for each epoch.
                (Writer::Claim(salt), Some(later)) if later.salt == salt => later.first = first,
                (Writer::Claim(salt), _) if writer != self.standing.writer() && may_name(salt) => {
                    starts.push(EarlierStart { salt, first, last })
                }
                _ => {}
            }
        }
        starts
    }

    /// Its claim in `run`, for an entry that names `snapshot` and the run that it has `committed`. It names the
    /// latest of the `earlier` starts.
    pub fn claim(
        &self,
        run: Run,
        (snapshot, committed): (&Snapshot, Option<Run>),
        earlier: &[EarlierStart],
    ) -> Option<Claim> {
        let Standing::Claimant { salt, term, .. } = self.standing else {
            return None;
        };
        let (stints, commits) = (&self.log.stints, count(committed));
        let owned = stints
            .iter()
            .rfind(|it| matches!(it.writer, Writer::Term(_)));
        let owned = owned.map(|it| it.last).max(self.entered_as_owner);
        let owned = owned.filter(|_| self.named_from() == 0);
        let own = stints.iter().find(|it| it.writer == Writer::Claim(salt));
        let mut basis = Basis {
            is_owner: term.is_some(),
            owned: owned.map_or(0, |it| {
                claim::owned([commits, count(snapshot.run())], it + 1, run)
            }),
            claimed: named(own.map_or(0, |it| run - it.first)),
            earlier: Default::default(),
        };
        basis.name_earlier(run, earlier.iter().map(|it| (it.salt, it.last)));
        let runs = RUNS_BETWEEN_GAPS[usize::from(Some(self.log.last_due) > self.log.row.run)];
        let last_gap = self.log.gaps.last().and_then(|it| it.row.run);
        let gives_way = !self.log.has(snapshot.row(self.id).name)
            && last_gap.is_some_and(|it| run <= it + runs);
        Some(Claim {
            salt,
            is_newcomer: self.is_newcomer(),
            gives_way,
            is_early: run < self.log.early_until,
            basis: Some(basis).filter(|_| committed == self.log.followed && !gives_way),
        })
    }

    /// Whether the log began on this hardware, which joined late and has yet to be counted.
    pub fn is_newcomer(&self) -> bool {
        let joined = self.fleet.joined(self.id);
        self.log.joined == joined && self.log.row.epoch < joined
    }

    pub fn take_step(
        &mut self,
        step: Step,
        edit: &mut Edit,
        ended: &mut Ended,
    ) -> Result<(), StoreError> {
        match step {
            Step::Wake {
                time,
                is_first,
                wrong_from,
            } => {
                let is_fresh = self.is_fresh();
                if let Some(sure_run) = wrong_from {
                    self.log.doubt_times_after(sure_run, edit)?;
                }
                match &mut self.standing {
                    _ if is_first => self.log.is_new = true,
                    // The salt is fresh at the first reading, and receipts may have it already.
                    Standing::Claimant {
                        since, term: None, ..
                    } if is_fresh => {
                        *since = time.run();
                        self.end_session(time.next_run());
                    }
                    _ => self.claim_after(time.run(), false),
                }
                self.sole_from = if is_first { 0 } else { time.next_run() + 1 };
            }
            Step::Adopt(fleet, salt) => {
                self.log.adopt(fleet.fields());
                self.fleet = fleet;
                self.end_session(salt);
            }
            Step::GoBack(time, run) => {
                let epoch = self.fleet.epoch();
                (self.log).go_back(time.next_run(), Stamp { epoch, run }, edit)?;
                self.claim_after(time.run(), false);
                self.entered_as_owner = None;
            }
            Step::DoubtUntil(run) => self.log.early_until = self.log.early_until.max(run),
            Step::Enter(run) => self.enter(run, edit)?,
            Step::End(mut outcome, sight) => {
                self.end(&mut outcome, sight.as_deref(), edit, ended)?;
                ended.outcomes.push(*outcome);
            }
            Step::Recall(_) if IS_SMALL => {}
            Step::Recall(keys) => {
                (keys.iter()).try_for_each(|it| self.log.note_if_lost(it.hash, it.run, edit))?
            }
            Step::Settle(ticket, places) => {
                (places.into_iter()).try_for_each(|place| self.log.settle(place, edit))?;
                ended.settled.push(ticket);
            }
        }
        Ok(())
    }

    fn enter(&mut self, run: Run, edit: &Edit) -> Result<(), StoreError> {
        if self.needs_next_salt {
            self.change_salt_after(run.checked_sub(1));
        }
        assert!(
            self.log.last_due <= run + 1,
            "an input is due in the next run"
        );
        let carried = match self.fleet.season() > self.log.season {
            true => self.carry(run, edit)?,
            false => {
                (self.log.entered_in_season, self.footing) = (Some(run), Footing::Sure);
                None
            }
        };
        if self.granted.is_some() && self.standing.term().is_some() {
            self.entered_as_owner = Some(run);
        }
        let (log, writer, epoch) = (&mut self.log, self.standing.writer(), self.fleet.epoch());
        let source = carried.as_ref().map_or(&*log, |it| &it.log);
        (log.entry, self.makeup) = (source.values_in(run), source.makeup_word());
        let has_inputs = || match &carried {
            Some(trial) => Ok(trial.has_pending_tally),
            None => log.has_pending_tally(edit),
        };
        if !log.is_in_doubt_before(run) && !has_inputs()? {
            log.carried.unchanged_through = Some(run);
        }
        log.entered = Some(run);
        match log.stints.last_mut() {
            Some(it) if (it.writer, it.epoch) == (writer, epoch) => it.last = run,
            _ => log.stints.push(Stint {
                writer,
                epoch,
                first: run,
                last: run,
            }),
        }
        Ok(())
    }

    /// Readies an entry in `run` for a later season than the log's. Returns the log as that season would have it.
    fn carry(&mut self, run: Run, edit: &Edit) -> Result<Option<Trial>, StoreError> {
        let season = self.fleet.season();
        let from = self.log.carried.enter(season, run);
        let Some(trial) = (self.log.carried_into(season, run, edit)?).filter(|it| it.is_sure)
        else {
            self.footing = Footing::Unknown;
            return Ok(None);
        };
        let is_salted = core::mem::replace(&mut self.salted_for, season) == season;
        self.footing = match self.log.is_in_doubt_before(from) {
            true => Footing::NotBefore(from),
            false => Footing::Sure,
        };
        if trial.has_dropped && (!is_salted || self.standing.term().is_some()) {
            // No row may lack an input under a term or a salt that has held it.
            self.claim_after(run.checked_sub(1), false);
        } else if self.footing != Footing::Sure && !is_salted {
            // A claim names rows by their salts, so the old season's must have another.
            self.change_salt_after(run.checked_sub(1));
        }
        Ok(Some(trial))
    }

    /// Notes on a `receipt` that this start holds its `input`, unless it may enter without that.
    pub fn mark_held(&self, input: &Logged, receipt: &mut Receipt) {
        let season = self.fleet.season();
        let may_be_void = matches!(input.change, Change::Subtract(_))
            && input.season.max(Some(self.log.season)) < Some(season)
            && Some(input.due) > self.log.row.run;
        if !may_be_void {
            receipt.mark_held(self.standing);
        }
    }

    /// Completes `outcome`, which says whether the carrier has heard a copy.
    fn end(
        &mut self,
        outcome: &mut Outcome,
        sight: Option<&Sight>,
        edit: &mut Edit,
        ended: &mut Ended,
    ) -> Result<(), StoreError> {
        let run = outcome.run;
        outcome.recovering = self.standing.term().is_none();
        // A copy may have its salt, so it draws another. It first goes over a gap that it has been granted.
        let has_met_copy = outcome.clone_heard;
        let has_gap = sight.is_some_and(|it| self.is_granted(it) && !self.log.has_row(it));
        if has_met_copy && !has_gap {
            self.claim_after(Some(run), false);
        }
        let Some(sight) = sight else {
            return Ok(());
        };
        let is_undone = |&it: &Run| it < run && Some(it) > sight.after.min(sight.row.name.run);
        outcome.undone = (self.log.row.run.filter(is_undone)).or(outcome.undone);
        if let Some(first) = self.unproven_from.take() {
            self.log.prove_times_from(first, edit)?;
        }
        let (is_own, is_granted) = (self.log.has_row(sight), self.is_granted(sight));
        outcome.clone_heard |= self.shows_copy(sight, is_own);
        let is_overtaken = !is_own || Some(sight.row.term()) > self.standing.term();
        if is_overtaken && !is_granted && self.standing.term().is_some() {
            self.claim_after(Some(run), false);
        }
        // Only a claim that is granted leads over a gap, so one that counts always goes on from the row's log.
        if !is_own && !is_granted {
            return Ok(());
        }
        let (mut log, mut trial) = (self.log.clone(), Edit::of(edit));
        let followed = log.follow(sight, &mut trial)?;
        self.is_overflowing = followed.is_none();
        let Some(followed) = followed else {
            ended.overflows.push(run);
            if self.standing.term().is_some() {
                self.claim_after(Some(run), false);
            }
            return Ok(());
        };
        let (changes, fields) = (trial.changes, &log.fields);
        edit.changes.extend(changes);
        (outcome.dropped, outcome.void) = (followed.dropped, followed.void);
        if is_own && sight.row.name.run == Some(run) && outcome.decision.is_some() {
            outcome.counted = Some(shown(fields, sight.row.values).collect());
        }
        if let Standing::Claimant { since, salt, .. } = self.standing
            && is_granted
        {
            if followed.gap.is_some_and(|it| !it.is_handover) && self.log.followed.is_some() {
                erase_aborts(count(self.log.followed)..count(since), edit)?;
            }
            let is_recovery = outcome.recovering || followed.gap.is_some();
            outcome.recovery = is_recovery.then(|| {
                Box::new(Recovery {
                    since_run: since,
                    restored_through: (log.row.run.filter(|&it| it < run)).or(self.log.row.run),
                    disk_was_old: self.was_put_back
                        || followed.gap.is_some_and(|it| !it.is_handover),
                    was_replaced: followed.gap.is_some_and(|it| it.is_handover),
                    input: shown(fields, log.totals).collect(),
                })
            });
            let salt = sight.claim.map_or(salt, next_salt);
            (self.standing, self.was_put_back) = (Standing::Owner(sight.row.term(), salt), false);
            self.granted = Some((self.fleet.epoch(), sight.row.term()));
        }
        if outcome.counted.is_some() || outcome.recovery.is_some() {
            outcome.fields = fields.iter().map(|it| it.name.clone()).collect();
        }
        if outcome.counted.is_some() {
            self.row_early_until = if sight.row.is_early {
                log.early_until
            } else {
                0
            };
        }
        self.log = log;
        // A term that begins with a gap has put no mark on a receipt yet.
        if followed.dropped > 0 && followed.gap.is_none() || has_met_copy && has_gap {
            self.claim_after(Some(run), false);
        }
        // Only a claim can tell the row whether it is early.
        let is_row_wrong = (run + 1 < self.log.early_until) != sight.row.is_early;
        if matches!(self.standing, Standing::Owner(..)) && (followed.dropped > 0 || is_row_wrong) {
            self.change_salt_after(Some(run));
        }
        Ok(())
    }

    /// Whether the run in `sight` grants the claim that this start made in it.
    fn is_granted(&self, sight: &Sight) -> bool {
        let (Standing::Claimant { salt, .. }, name) = (self.standing, sight.row.name) else {
            return false;
        };
        let is_counted = name.run == Some(sight.run) && name.salt.is_of(salt);
        self.entry(sight.run).is_some()
            && (sight.claim == Some(salt) || is_counted && self.log.has_row(sight))
    }

    /// Whether another start has written or claimed the row in a run that this log entered too, or has taken it
    /// from this very process. In an earlier epoch, that may have been other hardware.
    fn shows_copy(&self, sight: &Sight, is_own: bool) -> bool {
        let (row, epoch) = (sight.row, self.fleet.epoch());
        let is_taken = (self.granted).is_some_and(|it| it.0 == epoch && it.1 < row.term());
        let mut stints = self.log.stints.iter().filter(|it| it.epoch == epoch);
        let has_met = stints.any(|it| {
            let is_outclaimed = match it.writer {
                Writer::Term(_) => {
                    it.has_run(row.claimed) || it.has_run(row.name.term.checked_sub(1))
                }
                Writer::Claim(salt) => {
                    it.last == sight.run && sight.claim.is_some_and(|it| it != salt)
                }
            };
            is_outclaimed || !is_own && it.has_run(row.name.run)
        });
        has_met || is_taken && !is_own
    }
}

/// This store is an image, and its clock may have been ahead. Its original may have committed these `runs` since.
fn erase_aborts(mut runs: Range<Run>, edit: &mut Edit) -> Result<(), StoreError> {
    while let Some(run) = edit.next_run(runs.start)?.filter(|it| runs.contains(it)) {
        if Outcome::load(run, edit)?.is_some_and(|it| it.decision.is_none()) {
            edit.erase(Record::Outcome(run));
        }
        runs.start = run + 1;
    }
    Ok(())
}

//! What has become of an input.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::keeper::Keeper;
use super::key::hash_key;
use super::proof::Proof;
use super::receipt::{digest_of_body, digest_of_tally};
use super::records::{Logged, State};
use super::total::TotalReport;
use super::{Log, Stamp, Writer};
use crate::basics::IS_SMALL;
use crate::{
    Change, Decision, Input, Outcome, Receipt, Refusal, Resend, Run, Screened, Store, StoreError,
    Write,
};

/// What has become of an acknowledged input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "fate")]
pub enum Fate {
    /// The station has no record of a committed run since then that had it as a member. One disk
    /// may hold the only copy.
    Waiting {
        /// The runs since the input that committed without the station, as far as it has seen or
        /// learned.
        excluded_from: Vec<Run>,
        /// Whether the station has yet to catch up. If it lost its disk, the input may be counted
        /// already, or lost.
        recovering: bool,
    },
    /// A committed run counts it, and so will every later one that has the station as a member.
    Counted {
        /// The first such run that the station has a record of.
        run: Run,
    },
    /// It went with a disk before the mesh held it, or it corrects a season that closed first. No
    /// run will count it, so offer it again.
    Lost {
        /// The run that settled the station's input without it.
        run: Run,
    },
    /// Another log than the station's wrote a row that may have it, or its key has expired. Compare
    /// [`Outcome::counted`] with your own total.
    Unknown {
        /// The first run that counted the station since.
        run: Run,
    },
}

/// An input's fate, and the receipt to ask with from now on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracked {
    /// How it stands.
    #[serde(flatten)]
    pub fate: Fate,
    /// It holds what the station would forget with its disk.
    pub receipt: Receipt,
    /// If it is lost: what to send it again with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resend: Option<Resend>,
}

/// What a station's memory says of its inputs at one moment. The rest is in the store, which a
/// driver may read away from its node.
pub struct Inquiry {
    pub(crate) keeper: Keeper,
    /// Whether it has slept or gone back since its last write, so that its standing is past.
    pub(crate) is_stale: bool,
    /// The first run whose outcome cannot be shown yet.
    pub(crate) open_run: Run,
    /// The next run to start, if the station has read its clock.
    pub(crate) next_run: Option<Run>,
}

/// What the outcomes say of the runs from some run on.
struct Runs {
    /// The first that had the station as a member.
    member_of: Option<Run>,
    /// The committed ones before that.
    excluded_from: Vec<Run>,
}

impl Keeper {
    /// `receipt` with what the log says of its `input`.
    pub fn receipt(&self, input: &Logged, mut receipt: Receipt) -> Receipt {
        if receipt.number != Some(input.number) {
            receipt.is_firsthand = false;
        }
        // A date's season says nothing of its own input.
        if receipt.number.is_none() {
            receipt.clues.season = None;
        }
        // A mark says that an input is held from its first run.
        if receipt.first_run != input.due {
            receipt.forget_marks();
        }
        (receipt.first_run, receipt.number) = (input.due, Some(input.number));
        receipt.last_run.take_if(|run| *run <= input.due);
        receipt.epoch = receipt.epoch.max(Some(input.since.epoch));
        receipt.key = input.key.hash();
        receipt.clues.corrected = input.corrected.map(digest_of_tally);
        receipt.clues.totalled = None;
        receipt.clues.body = Some(digest_of_body(&input.field, input.change));
        // If the clock is taken back, the log will date the input afresh. Nothing can do so for a receipt.
        let mut since = input.since;
        if since.run > self.sure_next_run {
            since.epoch = since.epoch.min(self.log.row.epoch.max(self.log.joined));
        }
        since.run = input.earliest.unwrap_or(since.run.min(self.sure_next_run));
        receipt.set_since(since, input.earliest.and(Some(input.since.run)));
        if input.state == State::Held {
            self.mark_held(input, &mut receipt);
            // The row's writer held it too, and may stay the last to have written.
            if Some(input.due) <= self.log.row.run {
                receipt.marks.insert(self.log.row.term, true);
            } else if Some(since.run) < self.log.season_from {
                receipt.clues.season = Some(self.log.season.into());
            }
            if matches!(input.change, Change::Subtract(_)) && Some(input.due) > self.log.row.run {
                (receipt.clues.dated_in).get_or_insert(input.season.unwrap_or(self.log.season));
            }
        }
        receipt
    }
}

impl Inquiry {
    /// Looks up the key of `input`, for [`Node::submit_screened`](crate::Node::submit_screened).
    pub fn screen(&self, input: Input, store: &dyn Store) -> Result<Screened, StoreError> {
        let known =
            (input.key.as_ref()).map_or(Ok(None), |it| self.keeper.log.find_key(it, store))?;
        let is_held = known.as_ref().is_some_and(|(_, it)| !it.is_dropped());
        let key = input.key_hash().filter(|_| !is_held);
        let proof = key.map_or(Ok(None), |it| Proof::of_key(it, store))?;
        let repeat = match (proof, input.resolve(&self.keeper.log.fields)) {
            // The log has no receipt to give for it, but its fate tells.
            (Some(it), Ok((_, change))) if it.suits(&input.field, change) => {
                Some(Err(Refusal::Unsettled))
            }
            (Some(_), _) => Some(Err(Refusal::KeyReused)),
            (None, _) => known.and_then(|it| self.keeper.repeat(&input, &it.1, self.next_run)),
        };
        Ok(Screened {
            repeat,
            ..Screened::new(input)
        })
    }

    pub(super) fn receipt_as_told(&self, input: &Logged) -> Receipt {
        let receipt = Receipt {
            number: Some(input.number),
            is_firsthand: input.since.run == input.told,
            ..Receipt::default()
        };
        self.keeper.receipt(input, receipt)
    }

    /// The fate of the input that was acknowledged with `first_run` and had `key`. With no receipt
    /// to go by, it is unknown unless the log has it.
    pub fn fate(
        &self,
        first_run: Run,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        let (log, mut receipt) = (&self.keeper.log, Receipt::unanswered(first_run));
        let known = key.map_or(Ok(None), |key| log.find_key(key, store))?;
        let is_whole = key.is_none() && !self.is_in_gap(first_run);
        match (known.map(|it| it.1), log.has_all(first_run, store)?) {
            (Some(it), _) if [it.told, it.due].contains(&first_run) => {
                // Only a receipt can show that the key went to no other machine.
                receipt = self.keeper.receipt(&it, Receipt::default());
                self.of(&mut receipt, Some((it.state, it.due)), store)
            }
            (Some(it), _) if it.state == State::Held && it.since.run <= first_run => {
                self.of_held(self.due_of_twin(&it, first_run), store)
            }
            (_, true) if is_whole && !log.may_have_void(first_run, store)? => {
                self.of_held(first_run, store)
            }
            // A run does not say which machine took the input, or in which epoch.
            _ => self.when_member(receipt.last(), |run| Fate::Unknown { run }, store),
        }
    }

    /// How its tally stands against the `total` that the station has taken.
    pub fn total(
        &self,
        total: &Input,
        store: &dyn Store,
    ) -> Result<Result<TotalReport, Refusal>, StoreError> {
        let log = &self.keeper.log;
        let last = log.as_last_total(total, store)?;
        let behind_correction =
            total.revision != 0 && log.has_pending_correction(&total.field, store)?;
        Ok(total.resolve(&log.fields).and_then(|it| match it {
            (
                field,
                Change::Total {
                    season,
                    total: count,
                },
            ) => log.report_total(
                field,
                (season, count),
                (total.revision, last, behind_correction),
                self.open_run,
            ),
            _ => panic!("only a total has a report"),
        }))
    }

    /// The fate of the input that has `receipt` and `key`.
    pub fn track(
        &self,
        mut receipt: Receipt,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Tracked, StoreError> {
        receipt.key = receipt.key.or(key.map(hash_key));
        receipt.take_wait();
        let state = self.look_up(&mut receipt, store)?;
        let fate = self.of(&mut receipt, state, store)?;
        let salts = self
            .keeper
            .log
            .stints
            .iter()
            .rev()
            .filter_map(|it| match it.writer {
                Writer::Claim(salt) => Some(salt),
                Writer::Term(_) => None,
            });
        receipt.forget_old_marks([self.keeper.standing.salt()].into_iter().chain(salts));
        // Its client now sends it again, and may come back with this receipt.
        let mut resend = None;
        if let Fate::Lost { .. } = fate {
            receipt.forget_lacking();
            let twin = (receipt.key).map_or(Ok(None), |it| self.keeper.log.find(it, store))?;
            let twin = twin.map(|it| it.1).filter(|it| !it.is_dropped());
            resend = Some(self.keeper.after_loss(&receipt, twin.map(|it| it.since)));
        }
        Ok(Tracked {
            fate,
            receipt,
            resend,
        })
    }

    /// The state of the input with `receipt` and the run that it is due in, if the log has it. The
    /// receipt is brought up to date.
    fn look_up(
        &self,
        receipt: &mut Receipt,
        store: &dyn Store,
    ) -> Result<Option<(State, Run)>, StoreError> {
        let log = &self.keeper.log;
        // A run that is still ahead came from a wrong clock, unless it is of an epoch that this station has missed.
        let next_run = (self.next_run).filter(|_| receipt.epoch <= Some(self.keeper.fleet.epoch()));
        receipt.last_run = (receipt.last_run).map(|it| it.min(next_run.unwrap_or(it)));
        let place = (receipt.number).map_or(Ok(None), |it| log.place_of_number(it, store))?;
        let numbered = place.map_or(Ok(None), |it| log.get(it, store))?;
        let hash = (receipt.key).or(numbered.as_ref().and_then(|it| it.key.hash()));
        // One that was first sent after this one's last sending has taken its place.
        let is_meant = |it: &Logged| {
            receipt.suits_body(&it.field, it.change)
                && (receipt.number.is_none() || it.since.run <= receipt.last().run)
        };
        let keyed = hash.map_or(Ok(None), |it| log.find(it, store))?;
        let known = keyed.map(|it| it.1).filter(is_meant).or(numbered);
        let is_same = |it: &Logged| match receipt.number {
            Some(_) => place.is_some() || it.state == State::Held && it.due >= receipt.first_run,
            None => it.told.min(it.due) >= receipt.since().run,
        };
        match known {
            Some(it) if is_same(&it) => {
                *receipt = self.keeper.receipt(&it, receipt.clone());
                return Ok(Some((it.state, it.due)));
            }
            // An earlier taking speaks for it only while it is held, and the receipt keeps its marks.
            Some(it) if !it.is_dropped() => {
                self.keeper.mark_held(&it, receipt);
                return Ok(Some((it.state, self.due_of_twin(&it, receipt.first_run))));
            }
            // A row may have a dropped one, so a sending with no answer cannot be lost by its own date.
            Some(it) if receipt.number.is_none() && !it.is_void() => {
                let since = receipt.since();
                let epoch = since.epoch.min(it.since.epoch);
                let run = since.run.min(it.earliest.unwrap_or(it.since.run));
                receipt.set_since(Stamp { epoch, run }, None);
            }
            _ => {}
        }
        // Nor if a lost log had an earlier one.
        if let Some(hash) = hash.filter(|_| receipt.number.is_none() && !IS_SMALL)
            && let Some(run) = Log::lost_since(hash, store)?
        {
            receipt.set_since(receipt.since().meet(Stamp { epoch: 0, run }), None);
        }
        if let Some(place) = place.filter(|_| !self.is_in_gap(receipt.first_run)) {
            let state = log.state_of_unrecorded((place, receipt.first_run), store)?;
            return Ok(Some((state, receipt.first_run)));
        }
        // A first sending on a wrong clock could have been at any time.
        if let Some(next_run) = next_run.filter(|&it| receipt.first_run > it) {
            let leap = receipt.leap();
            (receipt.first_run, receipt.last_run) = (next_run, None);
            receipt.set_since(Stamp::default(), leap);
            receipt.is_firsthand = false;
            receipt.forget_marks();
        }
        // With no answer it may have been sent again at any time until now.
        if receipt.number.is_none() && receipt.last_run.is_none() {
            receipt.last_run = Some(self.open_run.saturating_sub(1).max(receipt.first_run));
        }
        Ok(None)
    }

    /// The run from which a held input with the same key stands for one with `first_run`.
    fn due_of_twin(&self, twin: &Logged, first_run: Run) -> Run {
        match Some(twin.due) <= self.keeper.log.row.run {
            true => twin.due,
            false => twin.due.max(first_run),
        }
    }

    /// Whether a row of another log may have taken the place of an input that was due in `run`.
    pub(super) fn is_in_gap(&self, run: Run) -> bool {
        let mut gaps = self.keeper.log.gaps.iter();
        gaps.any(|it| it.after < Some(run) && Some(run) <= it.row.run)
    }

    /// The fate of the input with `receipt`, which is in this `state` in the log, or not there.
    fn of(
        &self,
        receipt: &mut Receipt,
        state: Option<(State, Run)>,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        let (log, first_run) = (&self.keeper.log, receipt.first_run);
        match state {
            Some((State::Held, due)) => return self.of_held(due, store),
            Some((State::Counted { run }, _)) if Some(run) <= log.row.run => {
                return Ok(Fate::Counted { run });
            }
            Some((State::Counted { .. }, due)) => {
                return Ok(self.waiting(self.runs(due, self.open_run, store)?.excluded_from));
            }
            Some((State::Dropped { run, is_void, .. }, _)) if is_void && run < self.open_run => {
                return Ok(Fate::Lost { run });
            }
            _ => {}
        }
        // With no number it stands for any sending of its key.
        if let Some(key) = receipt.key.filter(|_| receipt.number.is_none())
            && let Some(Proof { run, .. }) = Proof::of_key(key, store)?
        {
            return Ok(Fate::Counted { run });
        }
        if let Some(gap) = log.gaps.iter().find(|it| receipt.is_in(it.row)) {
            // Another machine may have had an earlier sending counted, in an earlier season.
            let is_of_season =
                receipt.number.is_some() && receipt.clues.season == Some(log.season.into());
            let counted_from = match receipt.was_new_to(gap.row.term) {
                true => first_run,
                false => self.since_of(receipt).run.min(first_run),
            };
            return match gap
                .row
                .run
                .filter(|_| is_of_season || gap.named_from <= counted_from)
            {
                Some(run) => {
                    receipt.marks.insert(gap.row.term, true);
                    receipt.mark_held(self.keeper.standing);
                    Ok(Fate::Counted { run })
                }
                None => self.in_doubt(receipt, receipt.last(), store),
            };
        }
        let state = state.map(|it| it.0);
        // No row has this sending, but one may have an earlier, of which no date tells.
        let twin = (receipt.key).map_or(Ok(None), |it| log.find(it, store))?;
        let has_twin = twin.as_ref().is_some_and(|(_, it)| !it.is_dropped());
        if twin.is_some_and(|(_, it)| {
            self.keeper.may_have_had_key(&it)
                && it.is_dropped()
                && receipt.number == Some(it.number)
        }) {
            return self.in_doubt(receipt, receipt.last(), store);
        }
        // An operator may have sent it again, and with no key nothing shows that.
        let is_settled = matches!(
            state,
            Some(State::Dropped {
                is_settled: true,
                ..
            })
        );
        // Hardware that has yet to join may hold it, unless the receipt says who took it, or in which epoch.
        let may_be_at_a_spare = receipt.epoch.is_none() && !receipt.marks.values().any(|&it| it);
        if is_settled && receipt.key.is_none() || may_be_at_a_spare || !self.is_in_no_row(receipt) {
            // No later sending can clear that up, and each process that repeats the key makes one.
            let sent = receipt.number.map_or(receipt.since(), |_| receipt.last());
            return self.in_doubt(receipt, sent, store);
        }
        // A process that has slept does not know what its term has taken since. Nor does a mark stay
        // true for a client that has had no answer, and may send the input again.
        let has_slept = self.is_stale && !self.keeper.is_fresh();
        // Nor does this start lack an input whose key it has from a later sending.
        if !has_slept && receipt.number.is_some() && !has_twin {
            receipt.claims.insert(self.keeper.standing.salt(), false);
        }
        // Until a leap has come, only an early row makes an image drop the input.
        let (since, next_run) = (
            self.since_of(receipt),
            self.next_run.unwrap_or(self.open_run),
        );
        let is_early = (next_run + 1..=self.keeper.row_early_until).contains(&since.run);
        let last = receipt
            .last()
            .join(if is_early { receipt.since() } else { since });
        self.when_member(last, |run| Fate::Lost { run }, store)
    }

    /// The fate of an input of which neither the log nor its `receipt` can tell. Another client's may have.
    fn in_doubt(
        &self,
        receipt: &Receipt,
        last: Stamp,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        match (receipt.number).map_or(Ok(None), |it| Proof::of_number(it, store))? {
            Some(Proof { run, .. }) => Ok(Fate::Counted { run }),
            None => self.when_member(last, |run| Fate::Unknown { run }, store),
        }
    }

    /// What to [save](crate::Node::save_proof) of an answer that only its receipt's marks have proven, so that
    /// a client with an older receipt hears the same.
    pub fn proof(&self, tracked: &Tracked, store: &dyn Store) -> Result<Write, StoreError> {
        let (receipt, log) = (&tracked.receipt, &self.keeper.log);
        let (Fate::Counted { run }, Some(number)) = (&tracked.fate, receipt.number) else {
            return Ok(Write::new());
        };
        let place = log.place_of_number(number, store)?;
        let is_dropped = |place| Ok(log.get(place, store)?.is_some_and(|it| it.is_dropped()));
        match self.is_in_gap(*run) && place.map_or(Ok::<_, StoreError>(true), is_dropped)? {
            true => Proof::records(receipt, *run, store),
            false => Ok(Write::new()),
        }
    }

    fn since_of(&self, receipt: &Receipt) -> Stamp {
        let is_true = |&leap: &Run| self.keeper.log.believes(leap);
        receipt.since().not_before(receipt.leap().filter(is_true))
    }

    /// Whether the row is sure to lack an input that the log does not hold.
    fn is_in_no_row(&self, receipt: &Receipt) -> bool {
        let (log, since) = (&self.keeper.log, self.since_of(receipt));
        let last_gap = log.gaps.last().map(|it| it.row);
        let at_watermark = last_gap.filter(|it| it.run == log.watermark.map(|it| it.run));
        let is_named = receipt.number.is_some() || receipt.key.is_some();
        is_named && !log.is_within_watermark(since)
            || at_watermark.is_some_and(|it| receipt.is_not_in(it))
    }

    fn is_recovering(&self) -> bool {
        self.is_stale || self.keeper.standing.term().is_none()
    }

    /// The fate of an input that the log holds from run `due` on.
    fn of_held(&self, due: Run, store: &dyn Store) -> Result<Fate, StoreError> {
        let log = &self.keeper.log;
        let last_row = log.last_rows.iter().copied().find(|&it| it >= due);
        let last_row = last_row.filter(|&it| it < self.open_run);
        let runs = self.runs(due, last_row.unwrap_or(self.open_run), store)?;
        // A store that was put back beside this log may have later outcomes of another.
        let member_of = runs.member_of.filter(|&it| Some(it) <= log.row.run);
        Ok(match member_of.or(last_row) {
            Some(run) if Some(due) <= log.row.run => Fate::Counted { run },
            _ => self.waiting(runs.excluded_from),
        })
    }

    /// The `fate` of an input that the log does not hold. It is final once the log has written the row
    /// after the `last` sending, since any other log that holds the input must then drop it.
    fn when_member(
        &self,
        last: Stamp,
        fate: fn(Run) -> Fate,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        let runs = self.runs(last.run, self.open_run, store)?;
        let is_final = self.keeper.log.member.is_some_and(|it| it.covers(last));
        Ok((runs.member_of.filter(|_| is_final))
            .map_or_else(|| self.waiting(runs.excluded_from), fate))
    }

    fn waiting(&self, excluded_from: Vec<Run>) -> Fate {
        Fate::Waiting {
            excluded_from,
            recovering: self.is_recovering(),
        }
    }

    fn runs(&self, mut from: Run, end: Run, store: &dyn Store) -> Result<Runs, StoreError> {
        let mut excluded_from = Vec::new();
        while let Some(run) = store.next_run(from)?.filter(|&run| run < end) {
            let outcome = Outcome::load(run, store)?;
            if outcome.as_ref().is_some_and(|it| it.counted.is_some()) {
                let member_of = Some(run);
                return Ok(Runs {
                    member_of,
                    excluded_from,
                });
            }
            let decision = match outcome.and_then(|it| it.decision) {
                None => Decision::learned(run, store)?,
                own => own,
            };
            let is_excluded = decision.is_some_and(|it| it.excluded.contains(&self.keeper.id));
            excluded_from.extend(is_excluded.then_some(run));
            from = run + 1;
        }
        Ok(Runs {
            member_of: None,
            excluded_from,
        })
    }
}

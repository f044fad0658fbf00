//! What has become of an input.
//!
//! An entry's stamp is a high-water mark: the entry holds the inputs whose first run is at most
//! its run, unless a recovery in between came back without them. So an input is held until a
//! recovery says otherwise, and the first commit with the station as a member makes that final.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::book::count;
use crate::storage::inputs::index::{Index, Keyed, correction, find_lost, hash_name};
use crate::storage::lineage::Lineage;
use crate::storage::store::load_bytes;
use crate::{
    Change, Decision, Input, InputNumber, Outcome, Receipt, Record, Recovery, Run, Screened,
    StationId, Store, StoreError, Vouched,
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
    /// The station's records of it went with a disk, it never took that input, or a copy of the
    /// station has run. Compare [`Outcome::counted`] with your own total.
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
}

/// What a station's memory says of its inputs at one moment. The rest is in the store, which a
/// driver may read away from its node.
pub struct Inquiry {
    pub(crate) station: StationId,
    pub(crate) index: Index,
    pub(crate) sole_from: Run,
    pub(crate) pulled_back: Vec<(u64, Run)>,
    pub(crate) lineage: Lineage,
    /// The run in which the station entered its season. Format 5 noted the season's own first run.
    pub(crate) season_from: Option<Run>,
    pub(crate) is_recovering: bool,
    /// The first run whose outcome cannot be shown yet.
    pub(crate) open_run: Run,
}

/// One input, and what this disk has of it.
struct Subject {
    first_run: Run,
    number: Option<InputNumber>,
    /// None if neither its key nor its number is on the disk.
    is_correction: Option<bool>,
    is_acknowledged: bool,
    is_firsthand: bool,
    on_disk: Option<bool>,
    /// Whether the disk lacks its number, whatever it has under its key.
    is_from_elsewhere: bool,
    /// The first run of an earlier attempt that the disk holds. A refused write may have landed.
    attempt: Option<Run>,
    /// Whether its key is given, and no store is known to have taken that since its first run.
    is_key_untaken: bool,
    sightings: BTreeMap<Run, bool>,
}

impl Inquiry {
    /// Looks up the key of `input`, for [`Node::submit_screened`](crate::Node::submit_screened).
    pub fn screen(&self, input: Input, store: &dyn Store) -> Result<Screened, StoreError> {
        let takings = self.takings(input.key.as_deref(), store)?;
        let (mut earlier, mut is_undecided) = (None, false);
        for &keyed in &takings {
            let is_replaced = Some(keyed.first_run) <= input.replaces;
            let is_here = self.index.holds(keyed.number, store)?;
            // No run had started that could count it when its store was lost.
            if !is_here && keyed.first_run + 1 >= self.sole_from {
                continue;
            } else if is_replaced || !is_here {
                match self.track_one(keyed.receipt(is_here), None, store)?.fate {
                    Fate::Counted { .. } => {}
                    Fate::Waiting { .. } => is_undecided = true,
                    Fate::Unknown { .. } if !is_replaced => {}
                    // The client's receipt may tell what the key alone does not.
                    Fate::Lost { .. } | Fate::Unknown { .. } => continue,
                }
            }
            earlier = Some(keyed);
            break;
        }
        // It takes a lost one's place among the others, whether or not its client says so.
        let field = hash_name(&input.field);
        let logged = takings.iter().rfind(|it| it.field == field);
        let told = input.replaces.map(|run| match &input.receipt {
            Some(receipt) => (run.min(receipt.first_run), receipt.number),
            None => (run, None),
        });
        let known = (logged.map(|it| (it.first_run, Some(it.number))))
            .into_iter()
            .chain(told);
        let original = known.min_by_key(|it| it.0);
        Ok(Screened {
            earlier,
            latest: takings.first().copied(),
            keys_seen: self.index.keys,
            is_undecided,
            original,
            shut_out_from: None,
            new_season_from: None,
            is_field_unproven: false,
            input,
        })
    }

    /// The fate of the input that has `receipt` and `key`.
    pub fn track(
        &self,
        receipt: Receipt,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Tracked, StoreError> {
        let mut tracked = self.track_one(receipt, key, store)?;
        let Receipt {
            first_run, number, ..
        } = tracked.receipt;
        // A store that took the key just before this one may have come back in its place.
        for other in self.takings(key, store)? {
            let is_twin = other.first_run <= first_run && Some(other.number) != number;
            if is_twin && matches!(tracked.fate, Fate::Lost { .. }) {
                let receipt = other.receipt(self.index.holds(other.number, store)?);
                match self.track_one(receipt, None, store)?.fate {
                    Fate::Lost { .. } => {}
                    Fate::Unknown { .. } if other.first_run + 1 < first_run => {}
                    fate => tracked.fate = fate,
                }
            }
        }
        if let (Fate::Lost { run }, Some(_)) = (&tracked.fate, key)
            && self.may_hide_a_twin(&tracked.receipt, *run, store)?
        {
            tracked.fate = Fate::Unknown { run: *run };
        }
        Ok(tracked)
    }

    /// [`track`](Self::track), for hardware that a coming epoch shuts out. Its successor may have
    /// taken the input already, and will add it when it joins.
    pub fn track_before_handover(
        &self,
        receipt: Receipt,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Tracked, StoreError> {
        // Hardware that has never recovered puts no sighting in a receipt.
        let may_be_successor_s = receipt.sightings.is_empty()
            && (receipt.number).is_some_and(|it| !self.lineage.has_session(it.session));
        let tracked = self.track(receipt.clone(), key, store)?;
        let is_lacking = tracked.receipt.sightings.values().all(|held| !held);
        Ok(match tracked.fate {
            _ if !may_be_successor_s || !is_lacking => tracked,
            Fate::Lost { run } => Tracked {
                fate: Fate::Unknown { run },
                receipt,
            },
            fate => Tracked { fate, receipt },
        })
    }

    /// Whether a recovery up to run `last` has brought back inputs of the time of `receipt` without
    /// their keys, as when the own entry outlives the log, or other hardware took them. One may be another taking of its key.
    fn may_hide_a_twin(
        &self,
        receipt: &Receipt,
        last: Run,
        store: &dyn Store,
    ) -> Result<bool, StoreError> {
        let first = receipt.first_run.saturating_sub(1);
        // Its client sent it no more once it had this answer. An earlier taking was not on the store that
        // gave the answer, so only a backup can have brought that back.
        let answered = receipt.number.filter(|_| receipt.is_firsthand);
        let latest = answered.map_or(Run::MAX, |_| receipt.first_run);
        let is_no_twin = |session| {
            answered.is_some_and(|it| {
                it.session == session || self.lineage.goes_on_from(session, it, first)
            })
        };
        let mut from = first;
        while let Some(run) = store.next_run(from)?.filter(|&run| run <= last) {
            from = run + 1;
            let Some(recovery) = Outcome::load(run, store)?.and_then(|it| it.recovery) else {
                continue;
            };
            // Whoever repeats a key may have sent it to other hardware too.
            let is_repeat = receipt.number.is_some() && !receipt.is_firsthand;
            if is_repeat && recovery.replaced_through >= Some(receipt.first_run) {
                return Ok(true);
            }
            let vouched = &recovery.vouched;
            for session in (vouched.iter()).flat_map(|it| it.holdings.sessions_in(first, latest)) {
                if !is_no_twin(session) && self.lineage.lacks_keys(session, store)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn track_one(
        &self,
        mut receipt: Receipt,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Tracked, StoreError> {
        if let Some(number) = receipt.number {
            receipt.first_run = self.first_run(receipt.first_run, number);
        }
        let keyed = self.find(key, store)?;
        let latest = self.takings(key, store)?.into_iter().next();
        if let Some(latest) = latest.filter(|it| it.first_run >= receipt.first_run)
            && receipt.number.is_none()
        {
            (receipt.first_run, receipt.number) = (latest.first_run, Some(latest.number));
            receipt.is_firsthand = !self.index.holds(latest.number, store)?;
        }
        let on_disk = match receipt.number {
            Some(number) => Some(self.index.holds(number, store)?),
            None => (receipt.first_run >= self.index.keys_from).then_some(false),
        };
        let mut subject = Subject {
            number: receipt.number,
            is_acknowledged: receipt.number.is_some(),
            is_from_elsewhere: receipt.number.is_some() && on_disk == Some(false),
            is_firsthand: receipt.is_firsthand,
            is_key_untaken: key.is_some() && receipt.number.is_none() && on_disk.is_some(),
            sightings: receipt.sightings,
            ..Subject::new(receipt.first_run, on_disk, keyed)
        };
        // A lost store took it on a wrong clock, and nothing says in which run it became due.
        if on_disk == Some(false) && subject.is_acknowledged && receipt.first_run > self.sole_from {
            let unplaced = Subject::new(self.sole_from, None, None);
            let fate = self.trace(
                &mut Subject {
                    is_acknowledged: false,
                    ..unplaced
                },
                store,
            )?;
            receipt.sightings = subject.sightings;
            return Ok(Tracked { fate, receipt });
        }
        if let Some(number) = receipt.number.filter(|_| on_disk == Some(true)) {
            let is_marked = store.get(correction(number))?.is_some();
            subject.is_correction = subject.is_correction.or(Some(is_marked));
        }
        let fate = self.trace(&mut subject, store)?;
        receipt.sightings = subject.sightings;
        Ok(Tracked { fate, receipt })
    }

    /// The fate of the input that was acknowledged with `first_run` and had `key`. With no receipt
    /// to go by, it is more often unknown after a lost disk.
    pub fn fate(
        &self,
        first_run: Run,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Fate, StoreError> {
        let lost = key.map_or(Ok(Vec::new()), |key| find_lost(hash_name(key), store))?;
        let mut as_told = self.find_as_told(key, store)?.into_iter().chain(lost);
        let as_told = as_told.find(|it| it.first_run == first_run);
        let first_run = as_told.map_or(first_run, |it| self.first_run(first_run, it.number));
        let mut takings = self.takings(key, store)?.into_iter();
        if let Some(keyed) = takings.find(|it| it.first_run == first_run)
            && !self.index.holds(keyed.number, store)?
        {
            return Ok(self.track(keyed.receipt(false), key, store)?.fate);
        }
        let on_disk = match key.is_some() && first_run >= self.index.keys_from {
            true => Some(false),
            false => self.index.holds_all(first_run, store)?.then_some(true),
        };
        let keyed = self.find(key, store)?;
        let unnumbered = Receipt::unanswered(first_run);
        match self.trace(&mut Subject::new(first_run, on_disk, keyed), store)? {
            Fate::Lost { run }
                if key.is_some() && self.may_hide_a_twin(&unnumbered, run, store)? =>
            {
                Ok(Fate::Unknown { run })
            }
            fate => Ok(fate),
        }
    }

    /// Whether any store is known to have taken `key`.
    pub fn knows(&self, key: &str, store: &dyn Store) -> Result<bool, StoreError> {
        Ok(!self.takings(Some(key), store)?.is_empty())
    }

    /// The last input with `key` on this store, and each on one that it has replaced. The later
    /// is first.
    fn takings(&self, key: Option<&str>, store: &dyn Store) -> Result<Vec<Keyed>, StoreError> {
        let lost = key.map_or(Ok(Vec::new()), |key| find_lost(hash_name(key), store))?;
        let lost = lost.into_iter().rev().map(|it| self.pulled_back(it));
        let mut takings = Vec::from_iter(self.find(key, store)?.into_iter().chain(lost));
        takings.sort_by_key(|it| Reverse(it.first_run));
        Ok(takings)
    }

    fn find(&self, key: Option<&str>, store: &dyn Store) -> Result<Option<Keyed>, StoreError> {
        Ok((self.find_as_told(key, store)?).map(|it| self.pulled_back(it)))
    }

    fn pulled_back(&self, keyed: Keyed) -> Keyed {
        Keyed {
            first_run: self.first_run(keyed.first_run, keyed.number),
            ..keyed
        }
    }

    fn find_as_told(
        &self,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Option<Keyed>, StoreError> {
        key.map_or(Ok(None), |key| self.index.find(hash_name(key), store))
    }

    /// The first run of an input, which is earlier than it was `told` if the clock was wrong then,
    /// and later if earlier hardware was still counted.
    fn first_run(&self, told: Run, number: InputNumber) -> Run {
        let pulls = self.pulled_back.iter().filter(|it| it.0 == number.session);
        (pulls.map(|it| it.1).fold(told, Run::min)).max(self.lineage.due_from(number.session))
    }

    /// Whether `store` is sure to have the key of each input from `first_run` on that `recovery` brought
    /// back.
    fn has_keys(
        &self,
        recovery: &Recovery,
        first_run: Run,
        store: &dyn Store,
    ) -> Result<bool, StoreError> {
        // Other hardware has had keys of its own.
        let vouched =
            (recovery.vouched.as_ref()).filter(|_| Some(first_run) > recovery.replaced_through);
        let Some(latest) = vouched.and_then(|it| it.holdings.latest_in(first_run, Run::MAX)) else {
            return Ok(false);
        };
        (latest.into_iter()).try_fold(true, |all, it| Ok(all && self.lineage.has_keys(it, store)?))
    }

    fn first_commit_of_season(&self, store: &dyn Store) -> Result<Option<Run>, StoreError> {
        let Some(mut from) = self.season_from else {
            return Ok(None);
        };
        while let Some(run) = store.next_run(from)?.filter(|&run| run < self.open_run) {
            if Outcome::load(run, store)?.is_some_and(|it| it.decision.is_some()) {
                return Ok(Some(run));
            }
            from = run + 1;
        }
        Ok(None)
    }

    fn trace(&self, subject: &mut Subject, store: &dyn Store) -> Result<Fate, StoreError> {
        let first_run = subject.first_run;
        // An input with no answer may have gone to any earlier start, so only this one can tell.
        let (mut held, told_from) = match subject.is_acknowledged {
            true => ((subject.on_disk != Some(false)).then_some(true), first_run),
            false => (subject.on_disk, first_run.max(self.sole_from)),
        };
        let (mut has_copy, mut excluded_from, mut member_of) = (false, Vec::new(), None);
        // Without it, no run can be named that is sure to have counted the input.
        let mut knows_season = true;
        let mut was_added = false;
        let entered_season = self.first_commit_of_season(store)?;
        let mut from = first_run.saturating_sub(1);
        while let Some(run) = store.next_run(from)?.filter(|&run| run < self.open_run) {
            from = run + 1;
            let outcome = Outcome::load(run, store)?;
            let decision = match outcome.as_ref().and_then(|it| it.decision.clone()) {
                None => Decision::learned(run, store)?,
                own => own,
            };
            match decision.filter(|_| run >= first_run) {
                Some(it) if it.excluded.contains(&self.station) => excluded_from.push(run),
                Some(_) => member_of = Some(run),
                None => {}
            }
            let Some(outcome) = outcome else { continue };
            // The copies' inputs differ, and the mesh keeps those of only one.
            has_copy |= outcome.clone_heard && run >= first_run;
            if let Some(recovery) = &outcome.recovery {
                held = match subject.is_key_untaken && self.has_keys(recovery, first_run, store)? {
                    true => Some(false),
                    false => subject.after(recovery, held, self),
                };
                // Format 8 added a returning rover's inputs to the other's row, which may not have had
                // them yet when the rover left it again.
                held = held.filter(|_| !was_added || recovery.absence.is_none());
                was_added |= Some(first_run) <= recovery.replaced_through
                    && matches!(load_bytes(store, Record::Outcome(run))?, Some((..9, _)));
                knows_season &= first_run >= recovery.seasons_from;
                if let Some(held) = held.filter(|_| !has_copy && run + 1 >= told_from) {
                    subject.sightings.insert(run + 1, held);
                }
            }
            held = held.filter(|_| !outcome.doubtful_runs.contains(&first_run));
            if outcome.void_corrections.contains(&first_run) && held == Some(true) {
                let is_void = subject.is_among(&outcome.void_inputs);
                held = is_void.or(subject.is_correction).map(|is_void| !is_void);
                if held == Some(false) && !has_copy {
                    subject.sightings.insert(run + 1, false);
                    return Ok(Fate::Lost { run });
                }
            }
            // Format 5 did not note the last run of the old season to count the station, nor which
            // of its commits began an earlier season.
            let mut closed_through = outcome.closed_through;
            let began_season = Some(run) == entered_season;
            let is_settled = !outcome.recovering || outcome.recovery.is_some();
            let may_have = Some(run) < self.season_from && outcome.decision.is_some() && is_settled;
            if (began_season || may_have && run >= first_run)
                && matches!(load_bytes(store, Record::Outcome(run))?, Some((..6, _)))
            {
                closed_through = member_of;
                if member_of.is_none() {
                    let mut old_runs = first_run..self.season_from.unwrap_or(0);
                    knows_season &= !began_season || old_runs.all(|it| excluded_from.contains(&it));
                    // It kept only as much of a correction as the new season's tally could bear.
                    held = held.filter(|_| subject.is_correction != Some(true));
                }
            }
            // No result of the new season has it, so the old season's last one must be named.
            let vouched = outcome.recovery.as_ref().and_then(|it| it.vouched.as_ref());
            let closed_earlier = vouched.and_then(|it| it.holdings.closed_through(first_run));
            if let Some(run) = (closed_earlier.or(closed_through)).filter(|&run| run >= first_run)
                && held == Some(true)
                && !has_copy
                && knows_season
            {
                return Ok(Fate::Counted { run });
            }
            // This commit begins the term in which the input is entered, so no copy can have.
            let is_sound = outcome.counted.is_some() && !outcome.recovering;
            if is_sound && run + 1 == first_run && held == Some(true) {
                subject.sightings.insert(first_run, true);
            }
            // An entry from before a restart may follow a loss that only the next recovery will show.
            let is_final = !outcome.recovering || run == first_run && held == Some(true);
            if outcome.counted.is_some() && is_final && run >= told_from {
                return Ok(match held.filter(|_| !has_copy) {
                    Some(true) if knows_season => Fate::Counted { run },
                    Some(false) => Fate::Lost { run },
                    _ => Fate::Unknown { run },
                });
            }
        }
        Ok(Fate::Waiting {
            excluded_from,
            recovering: self.is_recovering,
        })
    }
}

impl Subject {
    fn new(first_run: Run, on_disk: Option<bool>, keyed: Option<Keyed>) -> Self {
        let keyed_run = keyed.map(|keyed| keyed.first_run);
        let own = keyed.filter(|it| it.first_run == first_run);
        Subject {
            first_run,
            number: own.map(|it| it.number),
            is_correction: own.map(|it| matches!(it.change, Change::Subtract(_))),
            is_acknowledged: true,
            is_firsthand: keyed.is_none(),
            on_disk: (keyed_run == Some(first_run)).then_some(true).or(on_disk),
            attempt: keyed_run.filter(|&run| run < first_run),
            is_from_elsewhere: false,
            is_key_untaken: false,
            sightings: BTreeMap::new(),
        }
    }

    /// Whether it is one of the `listed`, which are all or none of each first run.
    fn is_among(&self, listed: &[(Run, InputNumber)]) -> Option<bool> {
        let is_known = listed.iter().any(|it| it.0 == self.first_run);
        (self.number.filter(|_| is_known)).map(|it| listed.contains(&(self.first_run, it)))
    }

    /// Whether the station holds the input after `recovery`, if that can be told.
    fn after(&self, recovery: &Recovery, before: Option<bool>, of: &Inquiry) -> Option<bool> {
        let restarted_before = recovery.since_run.map_or(0, |run| run + 1);
        let listed = (recovery.vouched.as_ref().zip(self.number))
            .and_then(|(it, number)| it.holdings.holds(self.first_run, number));
        let is_own = self.on_disk == Some(true) && !self.is_from_elsewhere
            || listed == Some(true)
            || self
                .number
                .is_some_and(|it| of.lineage.has_session(it.session));
        if !is_own && Some(self.first_run) <= recovery.replaced_through {
            // The other hardware may have taken it, and only the receipt can tell.
            let in_its_term = (recovery.absence).and_then(|it| self.sightings.get(&it.term));
            let since = self.sightings.range(count(recovery.replaced_through)..);
            let held = in_its_term.or(since.map(|it| it.1).next());
            // Nor is it known which of the other's runs ended a season.
            let is_placed = |&held: &bool| !held || of.season_from <= Some(self.first_run);
            return held
                .copied()
                .filter(|it| self.is_acknowledged && is_placed(it));
        } else if (recovery.absence)
            .is_some_and(|it| (it.first..=it.last).contains(&self.first_run))
        {
            let may_be_the_other_s = Some(self.first_run) <= recovery.replaced_through;
            return (self.number.is_some() || !may_be_the_other_s).then_some(false);
        } else if restarted_before < self.first_run {
            return before;
        } else if recovery.restored_through < Some(self.first_run) {
            // It is above the high-water mark, so only the disk can have it.
            let settled = (recovery.restored_through).max(recovery.absence.map(|it| it.last));
            let has_attempt = self.is_acknowledged && self.attempt > settled;
            return has_attempt.then_some(true).or(self.on_disk);
        }
        // Once a run has counted the folder that took the input, no copy can write the row.
        let was_counted = self.sightings.keys().any(|&run| run > 0);
        if recovery.may_be_a_copys && self.on_disk == Some(true) && !was_counted {
            return None;
        }
        if let Some(Vouched {
            holdings,
            void,
            row_run,
            row_term,
        }) = &recovery.vouched
        {
            if self.is_among(void) == Some(true) {
                return Some(false);
            }
            let last = recovery.restored_through.unwrap_or(0);
            let latest = if self.is_acknowledged {
                self.first_run
            } else {
                last
            };
            match self.number.map(|it| holdings.holds(self.first_run, it)) {
                Some(Some(is_held)) => return Some(is_held),
                None if holdings.latest_in(self.first_run, latest) == Some(Vec::new()) => {
                    return Some(false);
                }
                // The keys outlived the store as well, and this one is not among them.
                None if self.is_acknowledged && self.on_disk == Some(false) => return None,
                // An own entry may be old too, and no row shows that it has all of its last run.
                _ if self.first_run == last && Some(last) > *row_run => return None,
                // The own entry goes on from the row, perhaps through a recovery that no client saw.
                Some(None)
                    if Some(self.first_run) <= *row_run
                        && let Some(&held) = row_term.and_then(|it| self.sightings.get(&it)) =>
                {
                    return Some(held);
                }
                _ => {}
            }
        }
        let Some(unbroken_from) = recovery.unbroken_from else {
            return before;
        };
        // A motion that is short of room moves a term past the recovery that began it.
        let sighting = self.sightings.range(..=unbroken_from).next_back();
        let was_taken_in_term = self.is_firsthand && unbroken_from <= self.first_run;
        // Replaced hardware may have gone on taking inputs in another's term. The term's owner names it in
        // each receipt, unless it was still recovering.
        let is_owner_s = of.lineage.hardware == 0
            || self.first_run == unbroken_from
                && self
                    .sightings
                    .iter()
                    .all(|it| *it.0 > unbroken_from && *it.1);
        match sighting {
            // Once the term has had a run, a client may have been told so, and sent the key again.
            Some((&run, &held))
                if run == unbroken_from
                    && (self.is_acknowledged || recovery.restored_through <= Some(run)) =>
            {
                Some(held)
            }
            _ if was_taken_in_term && self.on_disk == Some(false) => is_owner_s.then_some(true),
            // An entry that neither follows on from the disk's nor equals it may be a copy's.
            Some(_) if was_taken_in_term && recovery.follows_disk => before,
            _ => before.filter(|_| !recovery.disk_was_old),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;
    use crate::storage::store::encode;

    /// The fate of `receipt` on a new store, whose first outcome is that of its recovery.
    fn after_a_lost_store(outcomes: serde_json::Value, receipt: Receipt) -> Fate {
        let outcomes: Vec<Outcome> = serde_json::from_value(outcomes).unwrap();
        let records = (outcomes.iter()).map(|it| encode(Record::Outcome(it.run), it));
        let inquiry = Inquiry {
            station: 0,
            index: Index::default(),
            sole_from: outcomes[0].run + 1,
            pulled_back: Vec::new(),
            lineage: Lineage::default(),
            season_from: None,
            is_recovering: false,
            open_run: outcomes[0].run + 2,
        };
        let store = MemoryStore(records.collect());
        inquiry.track(receipt, None, &store).unwrap().fate
    }

    #[test]
    fn a_lost_store_leaves_an_input_of_a_closed_season_counted_in_that_season() {
        let (mut holdings, session) = (crate::Holdings::default(), 9);
        let number = InputNumber { session, serial: 0 };
        holdings.note(1, number, None);
        holdings.close_through(Some(2));
        let outcomes = serde_json::json!([{
            "run": 6, "end_slot": 0, "recovering": true, "clone_heard": false,
            "recovery": {
                "since_run": 5, "restored_through": 5, "disk_was_old": true, "input": [0],
                "vouched": { "holdings": holdings, "row_run": 5 }
            }
        }, {
            "run": 7, "end_slot": 0, "counted": [0], "recovering": false, "clone_heard": false
        }]);
        let fate = after_a_lost_store(outcomes, Receipt::new(1, number, None));
        assert_eq!(fate, Fate::Counted { run: 2 });
    }

    /// The station missed run 1, and may have learned whom that excluded. Its latest season is from
    /// `season_from`. It entered a new one in the run `entered`, and was a member of the next.
    fn after_a_season_of_format_5(
        learned: Option<&[u16]>,
        [season_from, entered]: [Run; 2],
        is_correction: bool,
    ) -> Fate {
        let decision = |excluded: &[u16]| serde_json::json!({ "excluded": excluded, "result": 0 });
        let outcome = |run: Run, excluded: &[u16]| {
            let counted = excluded.is_empty().then_some([0]);
            let outcome = serde_json::json!({
                "run": run, "end_slot": 0, "decision": decision(excluded), "counted": counted,
                "recovering": false, "clone_heard": false
            });
            (
                Record::Outcome(run),
                Record::Outcome(run).encode(5, &outcome),
            )
        };
        let mut store = MemoryStore([outcome(entered, &[0]), outcome(entered + 1, &[])].into());
        (store.0).extend(learned.map(|it| encode(Record::Learned(1), &decision(it))));
        let mut inquiry = Inquiry {
            station: 0,
            index: Index::default(),
            sole_from: 9,
            pulled_back: Vec::new(),
            lineage: Lineage::default(),
            season_from: Some(season_from),
            is_recovering: false,
            open_run: entered + 2,
        };
        inquiry.index.session.taken = 1;
        let (session, serial) = (0, 0);
        let number = InputNumber { session, serial };
        (store.0).extend(is_correction.then(|| encode(correction(number), &())));
        let receipt = Receipt::new(1, number, Some(0));
        inquiry.track(receipt, None, &store).unwrap().fate
    }

    #[test]
    fn an_input_of_a_season_that_format_5_closed_is_not_called_counted_in_the_next() {
        for runs in [[2, 2], [8, 2], [2, 4]] {
            let fate = |excluded| after_a_season_of_format_5(Some(excluded), runs, false);
            assert_eq!(fate(&[]), Fate::Counted { run: 1 });
            assert_eq!(fate(&[0]), Fate::Counted { run: runs[1] + 1 });
        }
        let fate = after_a_season_of_format_5(None, [2, 2], false);
        assert_eq!(fate, Fate::Unknown { run: 3 });
    }

    #[test]
    fn a_correction_that_format_5_may_have_dropped_with_its_season_is_not_called_counted() {
        for runs in [[1, 1], [2, 2], [8, 2], [2, 4]] {
            let fate = after_a_season_of_format_5(Some(&[0]), runs, true);
            assert_eq!(fate, Fate::Unknown { run: runs[1] + 1 });
        }
        let fate = after_a_season_of_format_5(Some(&[]), [2, 2], true);
        assert_eq!(fate, Fate::Counted { run: 1 });
    }

    #[test]
    #[should_panic(expected = "run 1 counted it")]
    fn known_issue_an_input_of_a_season_that_format_5_closed_is_placed_with_no_result_learned() {
        let fates =
            [2, 8].map(|season_from| after_a_season_of_format_5(None, [season_from, 2], false));
        assert!(
            fates.contains(&Fate::Counted { run: 1 }),
            "run 1 counted it"
        );
    }

    /// The rover came back in run 5, and recovered again in run 12.
    #[test]
    fn an_input_that_format_8_kept_is_not_called_counted_after_another_absence() {
        for (is_absent_again, fate) in [
            (true, Fate::Unknown { run: 13 }),
            (false, Fate::Counted { run: 13 }),
        ] {
            let recovery = |run: Run, replaced: Option<Run>, absence: Option<serde_json::Value>| {
                serde_json::json!({
                    "run": run, "end_slot": 0, "recovering": true, "clone_heard": false,
                    "recovery": {
                        "since_run": run - 1, "restored_through": 1, "disk_was_old": false,
                        "replaced_through": replaced, "absence": absence, "input": [0]
                    }
                })
            };
            let absence =
                serde_json::json!({"first": 5, "last": 10, "term": 8, "has_inputs": false});
            let again = recovery(
                12,
                is_absent_again.then_some(10),
                is_absent_again.then_some(absence),
            );
            let member = serde_json::json!({
                "run": 13, "end_slot": 0, "counted": [0], "recovering": false, "clone_heard": false
            });
            let outcomes = [
                (5, 8, recovery(5, Some(4), None)),
                (12, 9, again),
                (13, 9, member),
            ];
            let records = outcomes.map(|(run, format, it)| {
                (
                    Record::Outcome(run),
                    Record::Outcome(run).encode(format, &it),
                )
            });
            let mut inquiry = Inquiry {
                station: 0,
                index: Index::default(),
                sole_from: 12,
                pulled_back: Vec::new(),
                lineage: Lineage::default(),
                season_from: None,
                is_recovering: false,
                open_run: 14,
            };
            inquiry.index.session.taken = 1;
            let (session, serial) = (0, 0);
            let receipt = Receipt::new(2, InputNumber { session, serial }, Some(0));
            let tracked = inquiry.track(receipt, None, &MemoryStore(records.into()));
            assert_eq!(tracked.unwrap().fate, fate);
        }
    }

    /// As when it was made from a backup of format 5, which is older than the input.
    #[test]
    fn an_own_entry_with_no_numbers_does_not_vouch_for_a_last_run_that_no_row_has() {
        let mut holdings = crate::Holdings::default();
        holdings.forget_before(4);
        for (row_run, fate) in [(3, Fate::Counted { run: 5 }), (2, Fate::Unknown { run: 5 })] {
            let outcomes = serde_json::json!([{
                "run": 4, "end_slot": 0, "recovering": true, "clone_heard": false,
                "recovery": {
                    "since_run": 3, "restored_through": 3, "disk_was_old": true, "input": [0],
                    "unbroken_from": 0, "vouched": { "holdings": holdings, "row_run": row_run }
                }
            }, {
                "run": 5, "end_slot": 0, "counted": [0], "recovering": false, "clone_heard": false
            }]);
            let (session, serial) = (9, 0);
            let receipt = Receipt::new(3, InputNumber { session, serial }, Some(0));
            assert_eq!(after_a_lost_store(outcomes, receipt), fate);
        }
    }

    #[test]
    fn an_unanswered_input_whose_key_may_have_expired_is_not_called_lost() {
        let outcome: Outcome = serde_json::from_value(serde_json::json!({
            "run": 5, "end_slot": 0, "counted": [5], "recovering": false, "clone_heard": false
        }))
        .unwrap();
        let store = MemoryStore([encode(Record::Outcome(5), &outcome)].into());
        for (keys_from, fate) in [(5, Fate::Lost { run: 5 }), (6, Fate::Unknown { run: 5 })] {
            let mut inquiry = Inquiry {
                pulled_back: Vec::new(),
                lineage: Lineage::default(),
                season_from: None,
                station: 0,
                index: Index::default(),
                sole_from: 0,
                is_recovering: false,
                open_run: 9,
            };
            inquiry.index.keys_from = keys_from;
            let tracked = inquiry.track(Receipt::unanswered(5), Some("k"), &store);
            assert_eq!(tracked.unwrap().fate, fate);
        }
    }
}

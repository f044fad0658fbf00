//! What a start saves of the copy of the log that it does not take.

use alloc::boxed::Box;
use alloc::vec::Vec;

use super::forgotten::Inherited;
use super::records::{Logged, Session, State};
use super::{Gap, Log, Stamp};
use crate::storage::lineage::Lineage;
use crate::storage::store::{encode, load};
use crate::{MemoryStore, Record, Store, StoreError, Time, Write, index_of};

/// The records by which the `taken` log lists the uncounted inputs that only the `other` has. They are
/// dropped, and not entered, since the taken log may have called them lost. It keeps the counted ones' keys.
pub fn list_passed_over(taken: &dyn Store, other: &dyn Store) -> Result<Write, StoreError> {
    let head = |store| load::<(Lineage, Log)>(store, Record::Log);
    let mut write = Write::new();
    let Some(((lineage, mut log), (other_lineage, other_log))) = head(taken)?.zip(head(other)?)
    else {
        return Ok(write);
    };
    let run = log.followed.max(log.dropped_in).unwrap_or(0);
    let next_run = lineage.saved_at.map_or(0, Time::next_run);
    // The taken log can be the older by the clock, if it has the newer snapshot or is another log altogether.
    let has_gone_back = lineage.went_back.len() > other_lineage.went_back.len();
    for mut input in other_log
        .unknown_to(other, (&log, taken))?
        .into_iter()
        .rev()
    {
        if input.due > next_run && (has_gone_back || input.due > other_lineage.proven_next_run()) {
            // A wrong clock may have dated it. Unless it says how early it can have been sent, that was at any time.
            if has_gone_back || input.earliest.is_none() {
                (input.given.run, input.since, input.earliest) = (0, Stamp::default(), None);
            }
            input.due = next_run;
        }
        if !matches!(input.state, State::Counted { .. }) {
            input.state = State::Dropped {
                run,
                is_void: input.is_void(),
                is_settled: false,
            };
            log.list(log.len, run);
        }
        let session = Session::of_one(input.number, log.len);
        let record = encode(Record::Input(log.len), &input);
        write.extend(index_of(&record).inspect(|_| log.keys += 1));
        write.extend([record, encode(Record::Session(session.id), &session)]);
        log.len += 1;
    }
    if !write.is_empty() {
        if other_log.forgotten.is_none() {
            let (season, values) = (other_log.season, other_log.base_of(&log.fields));
            log.inherited = Some(Box::new(Inherited { season, values }));
        }
        write.push(encode(Record::Log, &(lineage, log)));
    }
    Ok(write)
}

impl Lineage {
    /// Whether a start takes the snapshot from beside this `own` copy of the log too.
    pub fn has_newer_snapshot(own: &(Lineage, Log), stored: Option<&(Lineage, Log)>) -> bool {
        own.0.newest_snapshot > stored.and_then(|it| it.0.newest_snapshot)
    }
}

impl Log {
    /// Its pending, listed and keyed inputs that the `taken` log knows by neither number nor key, latest
    /// first. Those that a run has are [`State::Counted`].
    fn unknown_to(
        &self,
        store: &dyn Store,
        (taken, taken_store): (&Log, &dyn Store),
    ) -> Result<Vec<Logged>, StoreError> {
        let listed_from = self.dropped_places.clone().next();
        let first = self.kept_from.min(listed_from.unwrap_or(self.len));
        let (sums, mut unknown) = (self.sums(store)?, Vec::new());
        for place in (first..self.len).rev() {
            let Some(mut input) = self.get(place, store)? else {
                continue;
            };
            // A sum has a number that no other log has, and stands for inputs of earlier sessions.
            let summed = sums.as_ref().filter(|it| it.id == input.number.session);
            let summed = summed.and_then(|it| it.previous).map(Record::Session);
            let summed = summed.map_or(Ok(None), |it| load::<Session>(store, it))?;
            let number = summed.map_or(input.number, |it| it.last());
            let (twin, key) = (
                taken.place_of_number(number, taken_store)?,
                input.key.hash(),
            );
            if twin == Some(place) {
                break; // The two are one log up to here.
            }
            let is_known = twin.is_some()
                || (key.map_or(Ok(None), |it| taken.find(it, taken_store))?).is_some();
            let is_in = |gap: &&Gap| {
                self.has(gap.row) && Some(input.due) <= gap.row.run
                    || self.was_owners(**gap, (place, &input))
            };
            let mut own_rows = self.last_rows.iter().copied().chain(self.row.run);
            let counted_in = match Some(input.due) <= self.row.run {
                true => own_rows.find(|&it| it >= input.due),
                false => taken.gaps.iter().find(is_in).and_then(|it| it.row.run),
            };
            if let (State::Held, Some(run)) = (input.state, counted_in) {
                input.state = State::Counted { run };
            }
            let is_wanted = match input.state {
                State::Held => true,
                State::Dropped { is_settled, .. } => !is_settled,
                State::Counted { .. } => key.is_some(),
            };
            if is_wanted && !is_known {
                unknown.push(input);
            }
        }
        Ok(unknown)
    }
}

impl MemoryStore {
    /// The copy of its log and its snapshot that a station keeps beside its identity.
    pub fn log(&self) -> MemoryStore {
        let mut copy = self.clone();
        copy.0
            .retain(|&record, _| is_of_log(record) || record.is_snapshot());
        copy
    }

    /// Takes the log in `other` whole if a start [prefers](Lineage::prefers) that, and lists what it
    /// [passes over](list_passed_over).
    pub fn take_log(&mut self, other: &MemoryStore) {
        let head = |it: &MemoryStore| load(it, Record::Log).ok().flatten();
        let mut passed_over = other.log();
        let snapshot = Vec::from_iter(passed_over.0.extract_if(.., |it, _| it.is_snapshot()));
        if head(other).is_some_and(|own| Lineage::has_newer_snapshot(&own, head(self).as_ref())) {
            self.0.extend(snapshot);
        }
        if head(other).is_some_and(|own| head(self).is_none_or(|it| Lineage::prefers(&own, &it))) {
            let taken = core::mem::replace(&mut passed_over, self.log());
            self.0.retain(|&record, _| !is_of_log(record));
            self.0.extend(taken.0);
        }
        let listed = list_passed_over(self, &passed_over);
        self.0.extend(listed.unwrap_or_default());
    }
}

fn is_of_log(record: Record) -> bool {
    record.is_log() || matches!(record, Record::Key(_))
}

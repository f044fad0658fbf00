//! What a start can know, before its first commit, of a later log that is gone.
//!
//! An empty store shows such a loss, and so does the roster at a spare, but a backup looks sound. So a driver keeps a
//! [`Trace`] of each write outside the log, and a list of the keys. Only the loss of the whole disk takes those along.
//!
//! Invariant: if a log that has its keys listed has written a row, each key of the last day in that row is on the list.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::follow::Sight;
use super::makeup::Makeup;
use super::records::{Logged, State};
use super::refused::listed_run;
use super::{Log, Stamp, Stint};
use crate::snapshot::rows::Name;
use crate::{Field, FieldKind, Record, Run, Store, StoreError};

/// What one write of the log leaves outside it. An older one, or none, only says less.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The run under way.
    pub(crate) written: Option<Run>,
    /// None if the log lacked keys that were on no list.
    listed: Option<ListedRows>,
    makeups: Makeups,
}

/// What a log's tallies were made of, for a row that does not say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Makeups {
    season: u32,
    /// Those with more than totals, by their fields' names. The first that fits is the answer.
    of_fields: Vec<(String, Makeup)>,
}

/// The key of an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedKey {
    /// Its hash.
    pub hash: u64,
    /// No earlier run can have counted it. The last run stands for one that was refused as undated.
    pub run: Run,
}

/// The rows whose keys are all on the list.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ListedRows {
    /// Those up to this run.
    through: Option<Run>,
    /// And any that these entries have written.
    stints: Vec<Stint>,
    keys: Listed,
}

/// A row has no addition's or correction's key but those that the log has, or has from the list, or that were first
/// sent within this earlier watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Listed {
    beyond: Option<Stamp>,
    /// How long the list was. A shorter one lacks keys that no scan of the log brings back.
    len: u64,
}

impl Listed {
    fn join(self, other: Listed) -> Listed {
        let beyond = self
            .beyond
            .into_iter()
            .chain(other.beyond)
            .reduce(Stamp::join);
        let len = self.len.max(other.len);
        Listed { beyond, len }
    }
}

/// A later log is gone, and no commit has yet shown what that had counted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    /// The run that was next at this log's last write before that. None if it was empty.
    /// See also [`Log::outdate_visits`].
    pub(super) after: Option<Run>,
    /// None unless the log has taken that one's keys over from the list.
    listed: Option<ListedRows>,
    makeups: Makeups,
}

impl Trace {
    /// What it says beside a list of `len` keys. None if that lacks some.
    pub(crate) fn with_list(mut self, len: Option<u64>) -> Self {
        self.listed = self.listed.zip(len).map(|(mut it, len)| {
            it.keys.len = len;
            it
        });
        self
    }
}

impl ListedKey {
    /// That of a `record` with these `bytes`, if it takes a key or refuses one.
    pub fn of(record: Record, bytes: &[u8]) -> Option<Self> {
        match record {
            Record::Input(_) => record.decode::<Logged>(bytes).ok()?.listed_key(),
            Record::Refusal(hash) => listed_run(record, bytes).map(|run| ListedKey { hash, run }),
            _ => None,
        }
    }
}

impl Logged {
    fn listed_key(&self) -> Option<ListedKey> {
        let (hash, run) = (self.key.hash()?, self.first_sent().run);
        Some(ListedKey { hash, run })
    }
}

impl Loss {
    /// Whether the log knows each key that it has lost.
    pub(super) fn is_listed(&self) -> bool {
        self.listed.is_some()
    }
}

impl Log {
    fn listed_keys(&self) -> Listed {
        let beyond = self.watermark;
        self.listed.unwrap_or(Listed { beyond, len: 0 })
    }

    /// Which keys it knows once it has taken `row`, if the log that has written that one has left its list.
    pub(super) fn listed_with(&self, row: Name) -> Option<Listed> {
        let lost = self.loss.as_ref()?.listed.as_ref()?;
        let is_listed = row.run <= lost.through || lost.stints.iter().any(|it| it.wrote(row));
        is_listed.then(|| lost.keys.join(self.listed_keys()))
    }

    /// The same if the row in `sight` shows that it has had no addition and no correction beyond the log's own.
    pub(super) fn listed_if_none_is_added(&self, sight: &Sight) -> Option<Listed> {
        let is_of_season = self.season == sight.season && sight.row.name.run >= sight.season_from;
        let is_unchanged = |(at, field): (usize, &Field)| {
            let (makeup, value) = (Makeup::of(sight.row.makeup, at), sight.row.values[at]);
            field.kind != FieldKind::Tally
                || value == self.base[at]
                    && (makeup == Makeup::Additions || makeup == Makeup::Totals && value == 0)
        };
        let is_sure = sight.has_makeup && !sight.row.name.salt.is_none();
        (is_sure && is_of_season && self.fields.iter().enumerate().all(is_unchanged))
            .then(|| self.listed_keys())
    }

    /// The earliest sending that a row may have, of a key from `since` on that is neither in the log nor on the list.
    pub(super) fn since_by_list(&self, since: Stamp) -> Stamp {
        let is_listed = |it: Listed| !it.beyond.is_some_and(|it| it.covers(since));
        let passed = self.watermark.filter(|it| it.covers(since));
        since.not_before(
            passed
                .filter(|_| self.listed.is_some_and(is_listed))
                .map(|it| it.run + 1),
        )
    }

    /// Stops going by the list if it now has only `len` keys, and so lacks some of an earlier log.
    pub(crate) fn check_list(&mut self, len: u64) {
        if self.listed.take_if(|it| it.len > len).is_some() {
            self.forgotten
                .iter_mut()
                .for_each(|it| it.is_listed = false);
        }
        if let Some(loss) = &mut self.loss {
            loss.listed.take_if(|it| it.keys.len > len);
        }
    }

    /// That of a write in run `written`.
    pub(crate) fn trace(&self, written: Option<Run>) -> Trace {
        let own = ListedRows {
            through: self.row.run,
            stints: self.stints.clone(),
            keys: self.listed_keys(),
        };
        let listed = match &self.loss {
            _ if self.forgotten.as_ref().is_some_and(|it| !it.is_listed) => None,
            None => Some(own),
            Some(loss) => loss.listed.as_ref().map(|lost| ListedRows {
                through: lost.through.max(own.through),
                stints: [&lost.stints[..], &own.stints].concat(),
                keys: lost.keys.join(own.keys),
            }),
        };
        let mut makeups =
            (self.loss.as_ref()).map_or_else(Makeups::default, |it| it.makeups.clone());
        if self.season > makeups.season {
            (makeups.season, makeups.of_fields) = (self.season, Vec::new());
        }
        let own = (self.fields.iter().zip(self.makeups))
            .filter(|it| it.1 != Makeup::Totals && self.season == makeups.season);
        let own = Vec::from_iter(own.map(|(field, makeup)| (field.name.clone(), makeup)));
        makeups.of_fields.extend(own);
        Trace {
            written,
            listed,
            makeups,
        }
    }

    /// If the lost log of this `trace` lacked keys, so may a client's notes from before its end. They must not vouch.
    pub(crate) fn outdate_visits(&mut self, trace: &Trace) {
        if trace.listed.is_none() {
            self.resumed_from = trace.written;
        }
    }

    /// Notes that a later log is gone. If that has left a `trace`, the keys on its list must follow.
    pub(crate) fn note_loss(&mut self, trace: Option<Trace>) {
        let (listed, makeups) = trace.map(|it| (it.listed, it.makeups)).unwrap_or_default();
        self.loss = Some(Box::new(Loss {
            after: self.resumed_from,
            listed,
            makeups,
        }));
    }

    /// What a lost log's trace says of the tally with this `name` in `season`, if that log has written the `row`.
    pub(super) fn traced_makeup(&self, row: Name, name: &str, season: u32) -> Option<Makeup> {
        self.listed_with(row)?;
        let makeups = Some(&self.loss.as_ref()?.makeups).filter(|it| it.season == season)?;
        let listed = makeups.of_fields.iter().find(|it| it.0 == name);
        Some(listed.map_or(Makeup::Totals, |it| it.1))
    }

    /// The keys that it has taken since a write in run `written`, and perhaps a few before.
    pub(crate) fn keys_after(
        &self,
        written: Option<Run>,
        store: &dyn Store,
    ) -> Result<Vec<ListedKey>, StoreError> {
        let mut keys = Vec::new();
        for place in (self.kept_from..self.len).rev() {
            match self.get(place, store)? {
                // Held inputs are due in their order.
                Some(it) if it.state == State::Held && Some(it.due) <= written => break,
                input => keys.extend(input.and_then(|it| it.listed_key())),
            }
        }
        Ok(keys)
    }
}

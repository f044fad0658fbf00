//! What has become of an input.
//!
//! An entry's stamp is a high-water mark: the entry holds the inputs whose first run is at most
//! its run, unless a recovery in between came back without them. So an input is held until a
//! recovery says otherwise, and the first commit with the station as a member makes that final.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::storage::inputs::index::{Index, Keyed, hash_name};
use crate::{
    Decision, Input, Outcome, Receipt, Recovery, Run, Screened, StationId, Store, StoreError,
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
    /// It went with a disk before the mesh held it. No run will count it, so offer it again.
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
    pub(crate) is_recovering: bool,
    /// The first run whose outcome cannot be shown yet.
    pub(crate) open_run: Run,
}

/// One input, and what this disk has of it.
struct Subject {
    first_run: Run,
    is_acknowledged: bool,
    is_firsthand: bool,
    on_disk: Option<bool>,
    /// The first run of an earlier attempt that the disk holds. A refused write may have landed.
    attempt: Option<Run>,
    sightings: BTreeMap<Run, bool>,
}

impl Inquiry {
    /// Looks up the key of `input`, for [`Node::submit_screened`](crate::Node::submit_screened).
    pub fn screen(&self, input: Input, store: &dyn Store) -> Result<Screened, StoreError> {
        Ok(Screened {
            earlier: self.find(input.key.as_deref(), store)?,
            keys_seen: self.index.keys,
            input,
        })
    }

    /// The fate of the input that has `receipt` and `key`.
    pub fn track(
        &self,
        mut receipt: Receipt,
        key: Option<&str>,
        store: &dyn Store,
    ) -> Result<Tracked, StoreError> {
        let keyed = self.find(key, store)?;
        if let Some(keyed) = keyed.filter(|it| it.first_run >= receipt.first_run)
            && receipt.number.is_none()
        {
            (receipt.first_run, receipt.number) = (keyed.first_run, Some(keyed.number));
        }
        let holds = (receipt.number).map(|number| self.index.holds(number, store));
        let mut subject = Subject {
            is_acknowledged: receipt.number.is_some(),
            is_firsthand: receipt.is_firsthand,
            sightings: receipt.sightings,
            ..Subject::new(receipt.first_run, holds.transpose()?.or(Some(false)), keyed)
        };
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
        let on_disk = match key.is_some() && first_run >= self.index.keys_from {
            true => Some(false),
            false => self.index.holds_all(first_run, store)?.then_some(true),
        };
        let keyed = self.find(key, store)?;
        self.trace(&mut Subject::new(first_run, on_disk, keyed), store)
    }

    fn find(&self, key: Option<&str>, store: &dyn Store) -> Result<Option<Keyed>, StoreError> {
        key.map_or(Ok(None), |key| self.index.find(hash_name(key), store))
    }

    fn trace(&self, subject: &mut Subject, store: &dyn Store) -> Result<Fate, StoreError> {
        let first_run = subject.first_run;
        // An input with no answer may have gone to any earlier start, so only this one can tell.
        let (mut held, told_from) = match subject.is_acknowledged {
            true => ((subject.on_disk != Some(false)).then_some(true), first_run),
            false => (Some(false), first_run.max(self.sole_from)),
        };
        let (mut has_copy, mut excluded_from) = (false, Vec::new());
        let mut from = first_run.saturating_sub(1);
        while let Some(run) = store.next_run(from)?.filter(|&run| run < self.open_run) {
            from = run + 1;
            let outcome = Outcome::load(run, store)?;
            let decision = match outcome.as_ref().and_then(|it| it.decision.clone()) {
                None => Decision::learned(run, store)?,
                own => own,
            };
            if run >= first_run && decision.is_some_and(|it| it.excluded.contains(&self.station)) {
                excluded_from.push(run);
            }
            let Some(outcome) = outcome else { continue };
            // The copies' inputs differ, and the mesh keeps those of only one.
            has_copy |= outcome.clone_heard && run >= first_run;
            if let Some(recovery) = &outcome.recovery {
                held = subject.after(recovery, held);
                if let Some(held) = held.filter(|_| !has_copy && run + 1 >= told_from) {
                    subject.sightings.insert(run + 1, held);
                }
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
                    Some(true) => Fate::Counted { run },
                    Some(false) => Fate::Lost { run },
                    None => Fate::Unknown { run },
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
        Subject {
            first_run,
            is_acknowledged: true,
            is_firsthand: keyed.is_none(),
            on_disk: (keyed_run == Some(first_run)).then_some(true).or(on_disk),
            attempt: keyed_run.filter(|&run| run < first_run),
            sightings: BTreeMap::new(),
        }
    }

    /// Whether the station holds the input after `recovery`, if that can be told.
    fn after(&self, recovery: &Recovery, before: Option<bool>) -> Option<bool> {
        let restarted_before = recovery.since_run.map_or(0, |run| run + 1);
        if restarted_before < self.first_run {
            return before;
        } else if recovery.restored_through < Some(self.first_run) {
            // It is above the high-water mark, so only the disk can have it.
            let has_attempt = self.is_acknowledged && self.attempt > recovery.restored_through;
            return has_attempt.then_some(true).or(self.on_disk);
        }
        let Some(unbroken_from) = recovery.unbroken_from else {
            return before;
        };
        // A motion that is short of room moves a term past the recovery that began it.
        let sighting = self.sightings.range(..=unbroken_from).next_back();
        let was_taken_in_term = self.is_firsthand && unbroken_from <= self.first_run;
        match sighting {
            Some((&run, &held)) if run == unbroken_from => Some(held),
            _ if was_taken_in_term && self.on_disk == Some(false) => Some(true),
            // An entry that neither follows on from the disk's nor equals it may be a copy's.
            Some(_) if was_taken_in_term && recovery.follows_disk => before,
            _ => before.filter(|_| !recovery.disk_was_old),
        }
    }
}

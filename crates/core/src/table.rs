use std::collections::BTreeMap;

use crate::algorithms::{contain, shown};
use crate::entry::{Entry, Stamped, Values};
use crate::keys::Key;
use crate::set::StationSet;
use crate::{Decision, Fleet, MAX_FIELDS, Member, Run, StationId};

/// Names a table: the sum of a keyed hash of each entry. Two tables of one run share a digest
/// with probability 2^-64, and nobody without the key can do better.
pub(crate) type Digest = u64;

/// The entries that a station knows in one run.
#[derive(Clone)]
pub(crate) struct Table {
    key: Key,
    width: usize,
    present: StationSet,
    len: usize,
    values: Vec<u32>,
    flagged: BTreeMap<StationId, Option<Run>>,
    digest: Digest,
}

impl Table {
    pub fn new(fleet: &Fleet, key: Key) -> Self {
        let (stations, width) = (fleet.class().stations, fleet.fields().len());
        Table {
            key,
            width,
            present: StationSet::new(stations),
            len: 0,
            values: vec![0; stations * width],
            flagged: BTreeMap::new(),
            digest: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn present(&self) -> &StationSet {
        &self.present
    }

    pub fn get(&self, id: StationId) -> Option<Entry> {
        if !self.present.contains(id) {
            return None;
        }
        let mut values = Values::default();
        values[..self.width].copy_from_slice(self.values_of(id));
        Some(match self.flagged.get(&id) {
            Some(&run) => Entry::Flagged(Stamped { run, values }),
            None => Entry::Sound(values),
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = (StationId, Entry)> {
        let ids = self.present.iter();
        ids.filter_map(|id| Some((id, self.get(id)?)))
    }

    pub fn flagged(&self) -> impl Iterator<Item = (StationId, Entry)> + Clone {
        self.flagged
            .keys()
            .filter_map(|&id| Some((id, self.get(id)?)))
    }

    /// Every flagged station once, from `start` round.
    pub fn flagged_from(&self, start: StationId) -> impl Iterator<Item = StationId> {
        let round = self
            .flagged
            .range(start..)
            .chain(self.flagged.range(..start));
        round.map(|(&id, _)| id)
    }

    pub fn put(&mut self, id: StationId, entry: Entry) {
        self.remove(id);
        self.present.insert(id);
        self.len += 1;
        self.values[usize::from(id) * self.width..][..self.width]
            .copy_from_slice(&entry.values()[..self.width]);
        if let Entry::Flagged(stamped) = entry {
            self.flagged.insert(id, stamped.run);
        }
        self.digest = self.digest.wrapping_add(self.hash(id, entry));
    }

    pub fn remove(&mut self, id: StationId) {
        if let Some(entry) = self.get(id) {
            self.digest = self.digest.wrapping_sub(self.hash(id, entry));
            self.present.remove(id);
            self.len -= 1;
            self.flagged.remove(&id);
        }
    }

    /// Runs the fleet's algorithm over the sound entries. None if it fails.
    pub fn decide(&self, fleet: &Fleet) -> Option<Decision> {
        let rovers = (0..fleet.class().stations as StationId).filter(|&id| fleet.is_rover(id));
        let (members, excluded): (Vec<_>, Vec<_>) =
            rovers.partition(|&id| matches!(self.get(id), Some(Entry::Sound(_))));
        let input = |&id| shown(fleet.fields(), self.values_of(id).iter().copied());
        let inputs: Vec<u32> = members.iter().flat_map(input).collect();
        let members = members.into_iter().zip(inputs.chunks(self.width));
        let members: Vec<_> = members
            .map(|(station, input)| Member { station, input })
            .collect();
        let result = contain(|| fleet.algorithm().evaluate(&members))?;
        Some(Decision { excluded, result }).filter(Decision::is_storable)
    }

    fn values_of(&self, id: StationId) -> &[u32] {
        &self.values[usize::from(id) * self.width..][..self.width]
    }

    fn hash(&self, id: StationId, entry: Entry) -> Digest {
        let (kind, run) = match entry {
            Entry::Sound(_) => (0, 0),
            Entry::Flagged(Stamped { run: None, .. }) => (1, 0),
            Entry::Flagged(Stamped { run: Some(run), .. }) => (2, run),
        };
        let mut words = [0; 4 + MAX_FIELDS];
        words[..4].copy_from_slice(&[id.into(), kind, run as u32, (run >> 32) as u32]);
        words[4..].copy_from_slice(entry.values());
        let hash = blake3::keyed_hash(&self.key.0, words.map(u32::to_le_bytes).as_flattened());
        Digest::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }
}

//! The forms in which entries and proposals cross a fence. Rovers go by aliases in them, and no length
//! depends on a value.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::entry::{Standing, has_values};
use super::{Caveat, Entry, Page, Proposal};
use crate::algorithms::{BID_BITS, Values};
use crate::fleet::lengths::sealed::OPEN_BITS;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::column;
use crate::{Fleet, Run, StationId};

/// An entry whose values are sealed. The rest is open, since the rules for rows need it.
#[derive(Clone, Copy)]
pub(super) struct SealedEntry {
    pub entry: Entry,
    /// 0 if the rover has no orders.
    pub bid: u32,
}

/// A proposal whose rows are sealed, and which has no state, letter or dispatch.
pub(super) struct SealedProposal {
    pub proposal: Proposal,
    pub enclosures: Enclosures,
}

/// What rovers need to complete a [`SealedProposal`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Enclosures {
    /// The snapshot that it was laid on, and that snapshot's season.
    pub base: Option<Page>,
    pub base_season: u32,
    /// The rows up to this run came in a snapshot, and the later ones in entries.
    pub handed: Option<Run>,
    /// That of the base.
    pub state: SealedState,
    /// Sealed, from the greatest bid down.
    pub bundles: Vec<Vec<u8>>,
    /// Whether all but the newest receipts are to be dropped, for room.
    pub is_brief: bool,
    /// A column of each entrant's [`Standing`].
    pub standings: Vec<u8>,
}

/// A snapshot's states and dispatches. No bytes stand for the default ones.
#[derive(Clone, Default, PartialEq, Hash, Serialize, Deserialize)]
pub(super) enum SealedState {
    /// Only a holder of the snapshot can open a proposal on it.
    #[default]
    Missing,
    Settled(Vec<u8>),
    /// It is of this `season`, and lacks the steps of these `runs`, whose members the snapshot still has.
    Unsettled {
        bytes: Vec<u8>,
        season: u32,
        runs: Vec<Run>,
    },
}

impl Standing {
    pub fn pack(fleet: &Fleet, run: Run, entries: &[(StationId, Entry)]) -> Vec<u8> {
        let mut numbers = vec![0; fleet.class().stations];
        for (id, entry) in entries {
            let lag = (entry.committed).map_or(0, |it| (run - it).min(1 << 30) as u32);
            numbers[usize::from(*id)] = 1 + (lag << 1 | u32::from(entry.claim.is_none()));
        }
        let numbers = Vec::from_iter(voters(fleet).map(|id| numbers[usize::from(id)]));
        written(column::max_len(numbers.len()), |bits| {
            column::write(bits, &numbers)
        })
    }

    pub fn unpack(fleet: &Fleet, run: Run, bytes: &[u8]) -> Option<Vec<(StationId, Standing)>> {
        let numbers = column::read(&mut BitReader::new(bytes), fleet.rovers()).ok()?;
        let standing = |(id, number): (StationId, u32)| {
            let number = Run::from(number.checked_sub(1)?);
            let committed = run.checked_sub(number >> 1).filter(|&it| it < run);
            let is_owner = number & 1 == 1;
            Some((
                id,
                Standing {
                    commits: super::count(committed) as u32,
                    is_owner,
                },
            ))
        };
        let mut standings = Vec::with_capacity(numbers.len());
        standings.extend(voters(fleet).zip(numbers).filter_map(standing));
        Some(standings)
    }
}

impl SealedEntry {
    /// Leaves out what a row of the `fleet` has no room for: earlier starts, and then the values.
    pub fn to_bytes(mut self, fleet: &Fleet, sealed: &Fleet, run: Run) -> Vec<u8> {
        let least = fleet.class().sealed_lengths().longest_row;
        let longest = fleet.timetable().map_or(least, |it| it.load().longest_row);
        let room = OPEN_BITS + 8 * (longest - least);
        self.entry
            .shorten_claim(|it| it.full_bits(&[], run) <= room);
        if matches!(self.entry.caveat, Some(Caveat::Behind(1..))) {
            (self.entry.claim.iter_mut()).for_each(|it| it.basis = None);
        }
        self.entry.shorten_lags(&[], run, room);
        written(longest, |bits| {
            self.entry.write_within(&[], run, room, bits);
            if has_values(self.entry.claim) {
                let values = self.entry.values.into_iter().zip(sealed.fields());
                values.for_each(|(value, field)| bits.put(value.into(), field.bits));
                bits.put(self.bid.into(), BID_BITS * u32::from(self.bid != 0));
            } else if let Some(Caveat::Behind(runs @ 1..)) = self.entry.caveat {
                bits.put(runs.into(), u16::BITS);
            }
        })
    }

    pub fn from_bytes(sealed: &Fleet, run: Run, bytes: &[u8]) -> Option<Self> {
        let bits = &mut BitReader::new(bytes);
        let mut entry = Entry::read(&[], run, bits).ok()?;
        if has_values(entry.claim) {
            for (value, field) in entry.values.iter_mut().zip(sealed.fields()) {
                *value = bits.take(field.bits).ok()? as u32;
            }
        }
        // A row leaves out a last number that is 0.
        let mut last_number = |width: u32| match bits.remaining() {
            ..8 => Some(0),
            _ => bits.take(width).ok(),
        };
        if let Some(Caveat::Behind(runs)) = &mut entry.caveat
            && !has_values(entry.claim)
        {
            *runs = last_number(u16::BITS)? as u16;
        }
        let bid = last_number(BID_BITS)? as u32;
        Some(SealedEntry { entry, bid })
    }
}

impl SealedProposal {
    pub fn to_bytes(&self, sealed: &Fleet) -> Vec<u8> {
        let enclosures = postcard::to_allocvec(&self.enclosures).expect("plain data");
        [enclosures, self.proposal.to_bytes(sealed)].concat()
    }

    pub fn from_bytes(fleet: &Fleet, sealed: &Fleet, bytes: &[u8]) -> Option<Arc<Self>> {
        fleet.shared(bytes, || {
            let (enclosures, rest) = postcard::take_from_bytes(bytes).ok()?;
            let proposal = Proposal::from_bytes(sealed, rest)?;
            Some(Arc::new(SealedProposal {
                proposal,
                enclosures,
            }))
        })
    }
}

/// Follows a sealed bundle to the acceptors, and ties it to its `row`. A copy of its sender has another.
pub(super) fn mark_of(row: &[u8]) -> [u8; 4] {
    (super::hash(&row) as u32).to_le_bytes()
}

pub(super) fn voters(fleet: &Fleet) -> impl Iterator<Item = StationId> {
    (0..fleet.class().stations as StationId).filter(|&id| fleet.is_rover(id))
}

/// The bytes that `write` fills, of at `most` so many.
fn written(most: usize, write: impl FnOnce(&mut BitWriter)) -> Vec<u8> {
    let mut bytes = vec![0; most];
    let mut bits = BitWriter::new(&mut bytes);
    write(&mut bits);
    let len = bits.finish().expect("it has been cut to fit");
    bytes.truncate(len);
    bytes
}

/// A sealed block as the values of a row.
pub(super) fn words(block: &[u8]) -> Values {
    let mut words = Values::default();
    for (word, bytes) in words.iter_mut().zip(block.chunks(size_of::<u32>())) {
        *word = (bytes.iter()).rfold(0, |word, &byte| word << 8 | u32::from(byte));
    }
    words
}

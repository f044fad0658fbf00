//! Snapshots and proposals as they travel. Every byte is air time, so rows go column by column.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::rows::{RUN_COLUMNS, RowSalt, Rows, rovers};
use super::{Entry, Head, Page, Proposal, Snapshot, count};
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::column;
use crate::{Fleet, Run, StationId};

/// The ages of a snapshot's adopted runs, after each of their epochs.
type Ages = Vec<(u32, Vec<Run>)>;

impl Snapshot {
    pub fn to_bytes(&self, fleet: &Fleet) -> Vec<u8> {
        self.pack(fleet, &(), &[])
    }

    #[cfg(test)]
    pub fn from_bytes(fleet: &Fleet, bytes: &[u8]) -> Option<Self> {
        Snapshot::unpack(fleet, bytes).map(|(snapshot, (), _)| snapshot)
    }

    /// All but the rows, and then `more`, in postcard.
    pub(super) fn pack_head(&self, fleet: &Fleet, more: &impl Serialize) -> Vec<u8> {
        let state = |name| self.states.get(name).map_or(&[][..], Vec::as_slice);
        let states = Vec::from_iter(fleet.needs().states.iter().map(state));
        let age = |it: &Page| count(self.run()) - it.run;
        let by_epoch = self.adopted_runs.chunk_by(|a, b| a.epoch == b.epoch);
        let ages: Ages =
            Vec::from_iter(by_epoch.map(|it| (it[0].epoch, it.iter().map(age).collect())));
        let parts = (
            self.head,
            states,
            &self.dispatches,
            ages,
            &self.handovers,
            more,
        );
        postcard::to_allocvec(&parts).expect("plain data")
    }

    /// Any strays follow that. The rows' columns and the `extra` ones then come as bits, with each run as its age.
    fn pack(&self, fleet: &Fleet, more: &impl Serialize, extra: &[Vec<u32>]) -> Vec<u8> {
        let strays = self.rows.strays(fleet);
        let mut bytes = self.pack_head(fleet, &(more, &strays));
        let ids = Vec::from_iter(rovers(fleet).chain(strays));
        let (width, start) = (self.rows.0.columns(), bytes.len());
        let columns = (0..width).map(|column| {
            let number = |id| self.rows.0.get(usize::from(id), column);
            Vec::from_iter(ids.iter().map(|&id| self.head.aged(column, number(id))))
        });
        // One at a time, since a rover may have room for little more than its snapshot.
        let columns = columns.chain(extra.iter().cloned());
        let lens = core::iter::repeat_n(ids.len(), width).chain(extra.iter().map(Vec::len));
        let most: usize = lens.map(column::max_len).sum();
        bytes.resize(start + most, 0);
        let mut bits = BitWriter::new(&mut bytes[start..]);
        columns.for_each(|it| column::write(&mut bits, &it));
        let len = bits.finish().expect("no column outgrows its bound");
        bytes.truncate(start + len);
        bytes
    }

    pub(super) fn unpack_head<'a, T: DeserializeOwned>(
        fleet: &Fleet,
        bytes: &'a [u8],
    ) -> Option<(Self, T, &'a [u8])> {
        let (parts, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (head, states, dispatches, ages, handovers, more): (Head, Vec<Vec<u8>>, _, Ages, _, T) =
            parts;
        let adopted_runs = ages.into_iter().flat_map(|(epoch, ages)| {
            let runs = ages
                .into_iter()
                .map(|age| count(head.run()).checked_sub(age));
            runs.map(move |run| Some(Page { epoch, run: run? }))
        });
        let snapshot = Snapshot {
            head,
            rows: Rows::default(),
            states: fleet.needs().states.iter().cloned().zip(states).collect(),
            dispatches,
            handovers,
            adopted_runs: adopted_runs.collect::<Option<_>>()?,
        };
        Some((snapshot, more, rest))
    }

    fn unpack<'a, T: DeserializeOwned>(
        fleet: &Fleet,
        bytes: &'a [u8],
    ) -> Option<(Self, T, BitReader<'a>)> {
        let (mut snapshot, (more, strays), rest) =
            Snapshot::unpack_head::<(T, Vec<StationId>)>(fleet, bytes)?;
        snapshot.rows = strays.is_sorted().then(|| Rows::new(fleet, &strays))?;
        let ids = Vec::from_iter(rovers(fleet).chain(strays));
        let mut bits = BitReader::new(rest);
        let all = Arc::make_mut(&mut snapshot.rows.0);
        for column in 0..all.columns() {
            let numbers = column::read(&mut bits, ids.len()).ok()?;
            for (&id, number) in ids.iter().zip(numbers) {
                all.set(id.into(), column, snapshot.head.aged(column, number));
            }
        }
        Some((snapshot, more, bits))
    }
}

impl Head {
    /// Turns a run in a row into its age, or back.
    fn aged(&self, column: usize, number: u32) -> u32 {
        match column < RUN_COLUMNS {
            true => (count(self.run()) as u32).wrapping_sub(number),
            false => number,
        }
    }
}

impl Proposal {
    pub fn to_bytes(&self, fleet: &Fleet) -> Vec<u8> {
        let is_down = |id| self.relays_down.binary_search(&id).is_ok().into();
        let stations = 0..fleet.class().stations as StationId;
        let extra = [stations.map(is_down).collect()];
        (self.snapshot).pack(fleet, &(self.follows, &self.letters, &self.notes), &extra)
    }

    /// Bytes after the proposal's own are ignored.
    pub fn from_bytes(fleet: &Fleet, bytes: &[u8]) -> Option<Self> {
        fleet.shared(bytes, || Proposal::read(fleet, bytes))
    }

    fn read(fleet: &Fleet, bytes: &[u8]) -> Option<Self> {
        let (snapshot, (follows, letters, notes), mut bits) = Snapshot::unpack(fleet, bytes)?;
        snapshot.run()?;
        let down = (0..).zip(column::read(&mut bits, fleet.class().stations).ok()?);
        let down = down.filter(|it| it.1 != 0).map(|it| it.0).collect();
        Some(Proposal {
            letters,
            notes,
            ..Proposal::of(snapshot, follows, down)
        })
    }

    /// The proposal with its members' values and its salts XORed with those of `entries`. With its own
    /// entries that leaves only what a holder of them may lack, and a second call gives it back.
    pub fn xor(mut self, fleet: &Fleet, entries: &[(StationId, Entry)]) -> Self {
        for (id, entry) in entries {
            let mut row = self.snapshot.row(*id);
            if row.name.run == self.snapshot.run() {
                let pairs = row.values.iter_mut().zip(entry.laid_values(fleet));
                pairs.for_each(|(own, other)| *own ^= other);
                row.makeup ^= entry.makeup;
                row.name.salt.0 ^= entry.claim.map_or(0, |it| RowSalt::of(it.salt).0);
                self.snapshot.rows.set(*id, row);
            } else if let Ok(place) = self.claims.binary_search_by_key(id, |it| it.0) {
                row.claim_salt ^= entry.claim.map_or(0, |it| it.salt);
                self.claims[place].1 = row.claim_salt;
                self.snapshot.rows.set(*id, row);
            }
        }
        self
    }
}

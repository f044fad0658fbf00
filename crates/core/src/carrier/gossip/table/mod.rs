pub(crate) mod row;

use alloc::vec::Vec;

use crate::basics::set::StationSet;
use crate::carrier::gossip::table::row::{FIRST_VALUE, Row};
use crate::crypto::keys::Key;
use crate::snapshot::{Digest, Entry};
use crate::wire::bits::width_of;
use crate::{Fleet, Run, StationId};

/// The entries that a station knows in one run.
#[derive(Clone)]
pub(crate) struct Table {
    key: Key,
    run: Run,
    stations: usize,
    present: StationSet,
    len: usize,
    rows: Vec<u32>,
    hashes: Vec<Digest>,
    /// For each column and each bit of it, the stations whose row has that bit set.
    planes: Vec<Vec<StationSet>>,
    /// For each column, how many rows have each width in it.
    widths: Vec<[u16; 33]>,
    /// The sum of a keyed hash of each entry.
    digest: Digest,
}

impl Table {
    pub fn new(fleet: &Fleet, run: Run, key: Key) -> Self {
        let (stations, columns) = (fleet.class().stations, FIRST_VALUE + fleet.fields().len());
        Table {
            key,
            run,
            stations,
            present: StationSet::new(stations),
            len: 0,
            rows: vec![0; stations * columns],
            hashes: vec![0; stations],
            planes: vec![Vec::new(); columns],
            widths: vec![[0; 33]; columns],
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

    pub fn absent(&self) -> StationSet {
        self.present.complement()
    }

    pub fn planes(&self) -> &[Vec<StationSet>] {
        &self.planes
    }

    pub fn widths(&self) -> &[[u16; 33]] {
        &self.widths
    }

    /// The row of a station that is present.
    #[inline]
    pub fn row(&self, id: StationId) -> &[u32] {
        let columns = self.planes.len();
        &self.rows[usize::from(id) * columns..][..columns]
    }

    /// What a station that is present adds to the digest.
    #[inline]
    pub fn share(&self, id: StationId) -> Digest {
        self.hashes[usize::from(id)]
    }

    #[inline]
    pub fn holds(&self, id: StationId, row: &Row) -> bool {
        self.present.contains(id) && self.row(id).iter().zip(row).all(|(a, b)| a == b)
    }

    pub fn get(&self, id: StationId) -> Option<Entry> {
        let row = self.present.contains(id).then(|| self.row(id))?;
        Entry::from_row(row, self.run)
    }

    pub fn entries(&self) -> impl Iterator<Item = (StationId, Entry)> {
        self.present
            .iter()
            .filter_map(|id| Some((id, self.get(id)?)))
    }

    /// The mark that most rows have, or 0 if there is none.
    pub fn common_mark(&self) -> u32 {
        let is_most = |set: &StationSet| 2 * set.len() > self.len;
        if 2 * usize::from(self.widths[0][0]) >= self.len {
            return 0;
        }
        let (mut mark, mut holders) = (0, self.present.clone());
        for (bit, plane) in self.planes[0].iter().enumerate() {
            let is_set = is_most(plane);
            mark |= u32::from(is_set) << bit;
            match is_set {
                true => holders &= plane,
                false => holders -= plane,
            }
        }
        if is_most(&holders) { mark } else { 0 }
    }

    pub fn put(&mut self, id: StationId, entry: Entry) {
        self.remove(id);
        let (row, columns) = (entry.to_row(self.run), self.planes.len());
        self.rows[usize::from(id) * columns..][..columns].copy_from_slice(&row[..columns]);
        for ((planes, widths), &value) in self.planes.iter_mut().zip(&mut self.widths).zip(&row) {
            let width = width_of(value.into()) as usize;
            widths[width] += 1;
            planes.resize_with(width.max(planes.len()), || StationSet::new(self.stations));
            for (bit, plane) in planes[..width].iter_mut().enumerate() {
                plane.0.set(id.into(), value >> bit & 1 == 1);
            }
        }
        self.present.insert(id);
        self.len += 1;
        self.hashes[usize::from(id)] = self.hash(id, &row);
        self.digest = self.digest.wrapping_add(self.share(id));
    }

    pub fn remove(&mut self, id: StationId) {
        if self.present.contains(id) {
            self.digest = self.digest.wrapping_sub(self.share(id));
            self.present.remove(id);
            self.len -= 1;
            for column in 0..self.widths.len() {
                let width = width_of(self.row(id)[column].into());
                self.widths[column][width as usize] -= 1;
            }
            self.planes
                .iter_mut()
                .flatten()
                .for_each(|plane| plane.remove(id));
        }
    }

    /// What `row` would add to the digest.
    pub fn hash(&self, id: StationId, row: &Row) -> Digest {
        let mut words = [id.into(); 1 + size_of::<Row>() / 4];
        words[1..].copy_from_slice(row);
        let words = words.map(u32::to_le_bytes);
        let hash = blake3::keyed_hash(&self.key.0, words[..=self.planes.len()].as_flattened());
        Digest::from_le_bytes(hash.as_bytes().as_chunks().0[0])
    }
}

#[cfg(test)]
impl Table {
    /// A census's table of `stations`. Each of the `members` has its snapshot's lag, a tally and a priority.
    pub fn of_census(
        stations: StationId,
        run: Run,
        members: impl Iterator<Item = (StationId, [u32; 3])>,
    ) -> Self {
        let class = crate::Class::new(stations.into(), 10, 5, 40);
        let roles = vec![crate::Role::Rover; stations.into()];
        let fleet = Fleet::new(class, 0, roles, alloc::sync::Arc::new(crate::Census)).unwrap();
        let mut table = Table::new(&fleet, run, Key([1; 32]));
        for (id, [lag, tally, priority]) in members {
            let row = [lag, 0, 0, 0, 0, 0, 0, 0, tally, priority];
            table.put(id, Entry::from_row(&row, run).unwrap());
        }
        table
    }
}

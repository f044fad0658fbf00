//! Coded entries: parities from which any neighbour can solve the entries that it lacks.
//!
//! A sender seldom knows which entries a neighbour lacks, but can estimate how many. Each parity
//! is the XOR of a random half of the sampled rows, so a neighbour that lacks a few fewer rows than
//! there are parities gets them all, whichever they are.

use alloc::vec::Vec;

use super::Widths;
use crate::StationId;
use crate::basics::set::StationSet;
use crate::carrier::gossip::table::{Table, row::COLUMNS, row::Row};
use crate::snapshot::Digest;
use crate::wire::echelon::Equation;
use crate::wire::mix::mix;

/// The most parities in a frame: each bit plane's are one word.
pub(crate) const MAX_PARITIES: u32 = 63;

/// A neighbour that holds another entry for some station than the sender does would solve for
/// garbage. The digest of the sampled rows catches that.
pub(crate) const CHECK_BITS: u32 = Digest::BITS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Parities {
    pub count: u32,
    pub widths: Widths,
    pub check: Digest,
    /// For each coded bit of each column, that bit of every parity.
    pub planes: Vec<u64>,
}

/// Which parities each of the `sampled` rows is part of. The first rows have one each, so that a
/// sample with no more rows than parities is always solved.
fn memberships(
    sampled: &StationSet,
    count: u32,
    seed: u64,
) -> impl Iterator<Item = (StationId, u64)> {
    sampled
        .iter()
        .zip(0..)
        .map(move |(id, place)| match place < count {
            true => (id, 1 << place),
            false => (id, mix(seed, id.into()) >> (64 - count)),
        })
}

impl Parities {
    /// Codes the rows of `sampled`, which `table` holds.
    pub fn of(table: &Table, sampled: &StationSet, count: u32, widths: Widths, seed: u64) -> Self {
        let mut parities = Parities {
            count,
            widths,
            check: 0,
            planes: vec![0; widths.iter().sum::<u32>() as usize],
        };
        parities.toggle(table, sampled, seed, |_, _| {}, Digest::wrapping_add);
        parities
    }

    /// The rows of `sampled` that `table` lacks, if these parities determine them.
    pub fn solve(
        mut self,
        table: &Table,
        sampled: &StationSet,
        seed: u64,
    ) -> Option<Vec<(StationId, Row)>> {
        let mut rows = Vec::new();
        // Each is a set of parities, and the lacking rows that together are in just those.
        let mut basis = [None; MAX_PARITIES as usize];
        let mut is_determined = true;
        let unknown = |id, membership| {
            let mut sum = (membership, 1u64.wrapping_shl(rows.len() as u32));
            match sum.eliminate(|first| basis[first].as_ref()) {
                Some(first) => basis[first] = Some(sum),
                None => is_determined = false,
            }
            rows.push((id, Row::default()));
        };
        self.toggle(table, sampled, seed, unknown, Digest::wrapping_sub);
        if !is_determined {
            return None;
        }
        let bits =
            (0..COLUMNS).flat_map(|column| (0..self.widths[column]).map(move |bit| (column, bit)));
        for ((column, bit), &plane) in bits.zip(&self.planes) {
            let mut sum = (plane, 0);
            if sum.eliminate(|first| basis[first].as_ref()).is_some() {
                return None;
            }
            for (place, (_, row)) in rows.iter_mut().enumerate() {
                row[column] |= ((sum.1 >> place & 1) as u32) << bit;
            }
        }
        let solved = rows.iter().map(|(id, row)| table.hash(*id, row));
        let rest = solved.fold(self.check, Digest::wrapping_sub);
        (rest == 0).then_some(rows)
    }

    /// XORs in the sampled rows that `table` holds, and passes the others to `unknown`.
    fn toggle(
        &mut self,
        table: &Table,
        sampled: &StationSet,
        seed: u64,
        mut unknown: impl FnMut(StationId, u64),
        combine: impl Fn(Digest, Digest) -> Digest,
    ) {
        let mut by_id = vec![0; sampled.0.len()];
        for (id, membership) in memberships(sampled, self.count, seed) {
            if table.present().contains(id) {
                by_id[usize::from(id)] = membership;
                self.check = combine(self.check, table.share(id));
            } else {
                unknown(id, membership);
            }
        }
        let mut coded = self.planes.as_mut_slice();
        for (planes, &width) in table.planes().iter().zip(&self.widths) {
            let column = coded.split_off_mut(..width as usize).unwrap_or_default();
            for (parity, plane) in column.iter_mut().zip(planes) {
                for id in plane.and(sampled).iter() {
                    *parity ^= by_id[usize::from(id)];
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::carrier::gossip::frames::widths::choose_widths;

    const STATIONS: StationId = 200;

    fn table(seed: u64) -> Table {
        let draws = (0..STATIONS).map(|id| (id, mix(seed, id.into())));
        let members = draws.map(|(id, draw)| (id, [0, draw as u32 >> 12, (draw >> 57) as u32]));
        Table::of_census(STATIONS, 7, members)
    }

    /// A full table, its parities, and a copy that lacks every `stride`-th entry.
    fn coded(count: u32, stride: usize, seed: u64) -> (Table, Parities, Table) {
        let full = table(seed);
        let widths = choose_widths(&full, 0);
        let parities = Parities::of(&full, full.present(), count, widths, seed);
        let mut partial = full.clone();
        (0..STATIONS)
            .step_by(stride)
            .for_each(|id| partial.remove(id));
        (full, parities, partial)
    }

    #[test]
    fn a_few_spare_parities_nearly_always_give_the_exact_rows() {
        let solved = (0..200).filter(|&seed| {
            let (full, parities, partial) = coded(24, 10, seed);
            let rows = parities.solve(&partial, full.present(), seed);
            rows.inspect(|rows| {
                assert_eq!(rows.len(), 20);
                assert!(rows.iter().all(|(id, row)| full.holds(*id, row)));
            })
            .is_some()
        });
        assert!(solved.count() >= 180);
    }

    #[test]
    fn too_few_parities_give_nothing() {
        let (full, parities, partial) = coded(19, 10, 1);
        assert_eq!(parities.solve(&partial, full.present(), 1), None);
    }

    #[test]
    fn a_disputed_entry_never_yields_a_row_even_with_no_parity_to_spare() {
        let mut solvable = 0;
        for seed in 0..200 {
            let (full, parities, mut partial) = coded(20, 10, seed);
            solvable += parities
                .clone()
                .solve(&partial, full.present(), seed)
                .iter()
                .count();
            partial.put(STATIONS - 1, table(!seed).get(STATIONS - 1).unwrap());
            assert_eq!(parities.solve(&partial, full.present(), seed), None);
        }
        assert!(
            solvable > 20,
            "the control: undisputed, many of these are solved"
        );
    }
}

//! The rows of one gather at one relay. It hears each a few dozen times, so they lie side by side.

use alloc::collections::BinaryHeap;
use alloc::vec::Vec;
use core::ops::Range;

use crate::snapshot::Entry;

/// The rows that share a bound.
const GROUP: usize = 32;

#[derive(Clone)]
pub(super) struct HeldRows {
    /// By number.
    rows: Vec<Option<Held>>,
    bytes: Vec<u8>,
    /// For each group, a `front` that none of its rows passes.
    bounds: Vec<i32>,
    /// The groups whose bounds may be too high.
    loose: Vec<u32>,
    /// The numbers below this are of entries.
    entries: usize,
    /// The entry that goes first. It follows from the run, so a gather that is short of time leaves out others in each.
    first: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Held {
    start: u32,
    len: u16,
    /// Whether it is from the relay's own cell.
    pub is_own: bool,
    /// Whether its rover has said that it holds the root's announcement.
    pub is_holder: bool,
    /// The least distance from which it has been sent, less a little for each time that this relay has.
    pub front: i32,
    /// The greatest distance from which it has been heard.
    pub rear: i32,
}

impl HeldRows {
    pub fn new(numbers: usize, entries: usize, first: usize) -> Self {
        let (rows, bytes) = (vec![None; numbers], Vec::new());
        HeldRows {
            rows,
            bytes,
            entries,
            first,
            loose: Vec::new(),
            bounds: vec![i32::MIN; numbers.div_ceil(GROUP)],
        }
    }

    /// Where `number` comes in the run's order. The numbers after the entries keep theirs.
    pub fn place(&self, number: usize) -> usize {
        self.rotate(number, self.entries - self.first)
    }

    fn rotate(&self, number: usize, by: usize) -> usize {
        match number + by {
            _ if number >= self.entries => number,
            moved => moved.checked_sub(self.entries).unwrap_or(moved),
        }
    }

    pub fn get(&self, number: usize) -> Option<&Held> {
        self.rows.get(number)?.as_ref()
    }

    pub fn get_mut(&mut self, number: usize) -> Option<&mut Held> {
        *self.bounds.get_mut(number / GROUP)? = i32::MAX;
        loosen(&mut self.loose, number);
        self.rows.get_mut(number)?.as_mut()
    }

    pub fn range(&self, numbers: Range<usize>) -> impl Iterator<Item = (usize, &Held)> {
        let rows = numbers.clone().zip(&self.rows[numbers]);
        rows.filter_map(|(number, it)| Some((number, it.as_ref()?)))
    }

    /// The rows with a front `beyond` that which are `wanted`, from the greatest down and then by place. A
    /// frame takes few, so a group is looked into only when its bound comes up.
    pub fn farthest_first(
        &self,
        beyond: i32,
        wanted: impl Fn(usize, &Held) -> bool,
    ) -> impl Iterator<Item = (usize, &Held)> {
        let key = |front: i32, number: usize, is_row: bool| {
            let place = self.place(number) as u32;
            i64::from(front) << 32 | i64::from(!(place << 1 | u32::from(is_row)))
        };
        let earliest = |group: usize| match group == self.first / GROUP {
            true => self.first,
            false => group * GROUP,
        };
        let groups = self
            .bounds
            .iter()
            .enumerate()
            .filter(|&(_, &bound)| bound > beyond);
        let mut heap = Vec::with_capacity(self.bounds.len() + 8 * GROUP);
        heap.extend(groups.map(|(group, &bound)| key(bound, earliest(group), false)));
        let mut heap = BinaryHeap::from(heap);
        core::iter::from_fn(move || {
            loop {
                let next = !heap.pop()? as u32 as usize;
                let number = self.rotate(next >> 1, self.first);
                if next & 1 == 1 {
                    return Some((number, self.get(number)?));
                }
                let start = number - number % GROUP;
                let rows = self.range(start..self.rows.len().min(start + GROUP));
                heap.extend(
                    rows.filter(|&(number, it)| it.front > beyond && wanted(number, it))
                        .map(|(number, it)| key(it.front, number, true)),
                );
            }
        })
    }

    /// Makes the bounds exact again.
    pub fn tighten(&mut self) {
        self.loose.sort_unstable();
        self.loose.dedup();
        for group in self.loose.drain(..).map(|it| it as usize) {
            let rows = self.rows[group * GROUP..].iter().take(GROUP);
            self.bounds[group] = (rows.flatten()).fold(i32::MIN, |most, it| most.max(it.front));
        }
    }

    pub fn bytes(&self, row: &Held) -> &[u8] {
        &self.bytes[row.start as usize..][..row.len.into()]
    }

    /// Of two copies of one rover, every relay keeps the same one's row. Of entries, that is the one of more worth.
    #[inline]
    pub fn take(&mut self, number: usize, bytes: &[u8], front: i32) -> &mut Held {
        let worth = |row| Entry::worth_of(row).filter(|_| number < self.entries);
        let held = self.rows[number].get_or_insert(Held {
            start: 0,
            len: 0,
            is_own: false,
            is_holder: false,
            front,
            rear: front,
        });
        if front < held.front {
            loosen(&mut self.loose, number);
        }
        (held.front, held.rear) = (held.front.min(front), held.rear.max(front));
        self.bounds[number / GROUP] = self.bounds[number / GROUP].max(held.front);
        // Rows are too short to pay for a call of `memcmp`.
        let own = &self.bytes[held.start as usize..][..held.len.into()];
        if bytes.iter().ne(own) && (own.is_empty() || (worth(bytes), bytes) > (worth(own), own)) {
            (held.start, held.len) = (self.bytes.len() as u32, bytes.len() as u16);
            self.bytes.extend(bytes);
        }
        held
    }
}

fn loosen(loose: &mut Vec<u32>, number: usize) {
    let group = (number / GROUP) as u32;
    loose.extend((loose.last() != Some(&group)).then_some(group));
}

#[test]
fn rows_that_are_as_far_go_in_the_run_s_order() {
    for first in [0, 5, 32, 69] {
        let mut rows = HeldRows::new(80, 70, first);
        (0..80).for_each(|it| _ = rows.take(it, &[], 7));
        let order = rows.farthest_first(0, |_, _| true).map(|it| it.0);
        assert!(order.eq((first..70).chain(0..first).chain(70..80)));
    }
}

#[test]
fn a_copy_s_entry_never_displaces_one_that_counts_toward_a_quorum() {
    use crate::snapshot::Caveat;
    let sound = Entry::of_lags(9, [0; 2], None, Default::default()).unwrap();
    let [sound, copied] = [(sound, None), (sound, Some(Caveat::Copied))].map(|(sound, caveat)| {
        let mut row = [0; 8];
        Entry { caveat, ..sound }.write(&[], 9, &mut crate::wire::bits::BitWriter::new(&mut row));
        row
    });
    assert!(copied > sound, "bytes alone would keep the copy's");
    for order in [[sound, copied], [copied, sound]] {
        let mut rows = HeldRows::new(1, 1, 0);
        order.iter().for_each(|it| _ = rows.take(0, it, 0));
        assert_eq!(rows.bytes(rows.get(0).unwrap()), sound);
    }
}

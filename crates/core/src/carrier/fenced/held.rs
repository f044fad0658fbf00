//! The rows of one gather at one relay. It hears each a few dozen times, and looks at all in each turn, so
//! they lie side by side.

use alloc::vec::Vec;
use core::ops::Range;

#[derive(Clone)]
pub(super) struct HeldRows {
    /// By number.
    rows: Vec<Option<Held>>,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
pub(super) struct Held {
    start: u32,
    pub len: u8,
    /// Whether it is from the relay's own cell.
    pub is_own: bool,
    /// Whether its station has said that it holds the root's announcement.
    pub is_holder: bool,
    /// The least distance from which it has been sent, less a little for each time that this relay has.
    pub front: i32,
    /// The greatest distance from which it has been heard.
    pub rear: i32,
}

impl HeldRows {
    pub fn new(numbers: usize) -> Self {
        let (rows, bytes) = (vec![None; numbers], Vec::new());
        HeldRows { rows, bytes }
    }

    pub fn get(&self, number: usize) -> Option<&Held> {
        self.rows.get(number)?.as_ref()
    }

    pub fn get_mut(&mut self, number: usize) -> Option<&mut Held> {
        self.rows.get_mut(number)?.as_mut()
    }

    pub fn range(&self, numbers: Range<usize>) -> impl Iterator<Item = (usize, &Held)> {
        let rows = numbers.clone().zip(&self.rows[numbers]);
        rows.filter_map(|(number, it)| Some((number, it.as_ref()?)))
    }

    pub fn bytes(&self, row: &Held) -> &[u8] {
        &self.bytes[row.start as usize..][..row.len.into()]
    }

    /// Of two copies of one rover, every relay keeps the same one's row.
    #[inline]
    pub fn take(&mut self, number: usize, bytes: &[u8], front: i32) -> &mut Held {
        let held = self.rows[number].get_or_insert(Held {
            start: 0,
            len: 0,
            is_own: false,
            is_holder: false,
            front,
            rear: front,
        });
        (held.front, held.rear) = (held.front.min(front), held.rear.max(front));
        // Rows are too short to pay for a call of `memcmp`.
        let own = &self.bytes[held.start as usize..][..held.len.into()];
        if bytes.iter().gt(own) {
            (held.start, held.len) = (self.bytes.len() as u32, bytes.len() as u8);
            self.bytes.extend(bytes);
        }
        held
    }
}

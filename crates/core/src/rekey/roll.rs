//! Which stations are known to have saved an announcement.

use alloc::vec::Vec;

use crate::StationId;

/// One bit for each station. Bits are only ever set, so parts merge in any order.
pub(super) struct Roll(Vec<u8>);

impl Roll {
    pub fn new(stations: usize) -> Self {
        Roll(vec![0; stations.div_ceil(8)])
    }

    pub fn insert(&mut self, id: StationId) {
        self.merge(id / 8, &[1 << (id % 8)]);
    }

    pub fn contains(&self, id: StationId) -> bool {
        (self.0.get(usize::from(id / 8))).is_some_and(|byte| byte >> (id % 8) & 1 == 1)
    }

    /// Fills `payload` with the part that has station `around`, and returns where that starts.
    pub fn write(&self, around: StationId, payload: &mut [u8]) -> u16 {
        let offset = usize::from(around / 8) / payload.len() * payload.len();
        payload.fill(0);
        let part = self.0.iter().skip(offset);
        (payload.iter_mut().zip(part)).for_each(|(byte, own)| *byte = *own);
        offset as u16
    }

    pub fn merge(&mut self, offset: u16, part: &[u8]) {
        let own = self.0.iter_mut().skip(offset.into());
        own.zip(part).for_each(|(own, byte)| *own |= byte);
    }
}

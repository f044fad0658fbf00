//! What a fixed station passes on of a later epoch's beacon, in the beacon in which it hears that.
//!
//! A part of the fence that has missed a change may be many hops long. The beacon moves in outward waves, so each
//! wave takes a frame to the far end, and the whole part changes over before the roll call.

use alloc::vec::Vec;

use super::Serial;
use crate::Run;

/// The frames of one announcement that one run's beacon has brought. Nothing has checked them.
pub(super) struct Onward {
    pub run: Run,
    pub serial: Serial,
    pub len: u16,
    /// The payloads, oldest first, each with how often it has been on the air here.
    frames: Vec<(Vec<u8>, u32)>,
}

impl Onward {
    pub fn new(run: Run, serial: Serial, len: u16) -> Self {
        Onward {
            run,
            serial,
            len,
            frames: Vec::new(),
        }
    }

    pub fn hear(&mut self, payload: &[u8]) {
        match self.frames.iter_mut().find(|it| it.0 == payload) {
            Some((_, times)) => *times += 1,
            None => self.frames.push((payload.into(), 1)),
        }
    }

    /// Each wave falls on other stations, so it sends what its neighbours have repeated least. Of those, the
    /// newest is the wave's own.
    pub fn write(&mut self, payload: &mut [u8]) -> Option<()> {
        let (frame, times) = self.frames.iter_mut().rev().min_by_key(|it| it.1)?;
        *times += 1;
        payload.copy_from_slice(frame);
        Some(())
    }
}

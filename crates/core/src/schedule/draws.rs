//! Keyed random draws with random access: AES-128 over a counter that names the draw.

use alloc::vec::Vec;

use aes::Aes128Enc;
use aes::cipher::inout::InOutBuf;
use aes::cipher::{BlockEncrypt, KeyInit};

use crate::StationId;
use crate::crypto::erased::Erased;

/// How many values a 32-bit draw has.
pub(super) const WORD_VALUES: f64 = (1u64 << 32) as f64;

/// One draw of 128 bits.
pub(super) type Bits = [u8; 16];

/// What a draw is for. No two purposes share a counter.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    SpeakerHead,
    SpeakerTail,
    Level,
    Coin,
    Laying,
    Turn,
    Slot,
    Ticket,
}

/// The draws of one purpose, station and block, numbered from 0.
#[derive(Clone, Copy)]
pub(super) struct Stream(u128);

impl Stream {
    pub(super) fn new(purpose: Purpose, block: u64, station: StationId) -> Self {
        Stream(u128::from(block) << 64 | u128::from(station) << 48 | (purpose as u128) << 40)
    }

    /// The counter of draw `index`, which must be below 2^40.
    pub(super) fn counter(self, index: usize) -> Bits {
        (self.0 | index as u128).to_le_bytes()
    }
}

/// The source of all draws under one key.
#[derive(Clone)]
pub struct Draws(Erased<Aes128Enc>);

impl Draws {
    /// The draws of the run with this schedule key.
    pub fn new(key: &[u8; 32]) -> Self {
        let derived = blake3::derive_key("quiet-mesh schedule draws", key);
        Draws(Erased::new(Aes128Enc::new(derived[..16].into())))
    }

    /// Turns counters into their draws.
    pub(crate) fn resolve(&self, counters: &mut [Bits]) {
        let (blocks, _) = InOutBuf::from(counters.as_flattened_mut()).into_chunks();
        self.0.encrypt_blocks_inout(blocks);
    }

    /// Replaces `out` with the first `count` draws of `stream`.
    pub(super) fn fill(&self, stream: Stream, count: usize, out: &mut Vec<Bits>) {
        out.clear();
        out.extend((0..count).map(|index| stream.counter(index)));
        self.resolve(out);
    }

    /// An endless row of numbers in [0, 1).
    pub(super) fn numbers(&self, purpose: Purpose) -> impl Iterator<Item = f64> {
        (0..).flat_map(move |batch| {
            let stream = Stream::new(purpose, batch, 0);
            let mut bits: [Bits; 16] = core::array::from_fn(|index| stream.counter(index));
            self.resolve(&mut bits);
            let words: [_; 64] = core::array::from_fn(|at| bits.as_flattened().as_chunks().0[at]);
            words.map(|word| f64::from(u32::from_le_bytes(word)) / WORD_VALUES)
        })
    }
}

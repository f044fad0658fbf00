//! Biased coins, tossed for 128 slots at a time.
//!
//! A coin of bias 0.b₁b₂b₃… in binary shows bit `bᵢ`, where `i` is the first of a row of fair
//! tosses to come up heads. That is exact to 32 bits, and most coins are settled by a few tosses.

use super::draws::{Bits, Draws, Stream};

/// The bits in a bias.
const PLANES: usize = 32;
/// The slots that one draw serves.
const LANES: usize = 128;
/// The fair tosses made for every coin, and then at a time for the few that are still open.
const FIRST_TOSSES: usize = 8;
const LATER_TOSSES: usize = 4;

/// A bias for each slot of a block. Draw `PLANES * group + i` holds bit `i` for a group of slots.
#[derive(Clone, Default)]
pub(super) struct Biases(Vec<Bits>);

impl Biases {
    /// The same bias, `share / 2^32`, in every slot.
    pub(super) fn constant(share: u32, slots: usize) -> Self {
        let plane = |index| [0xff * (share >> (PLANES - 1 - index % PLANES) & 1) as u8; 16];
        Biases((0..PLANES * slots.div_ceil(LANES)).map(plane).collect())
    }

    /// Draws each slot's bias, uniform in [0, 1).
    pub(super) fn draw(&mut self, draws: &Draws, stream: Stream, slots: usize) {
        draws.fill(stream, PLANES * slots.div_ceil(LANES), &mut self.0);
    }
}

/// Working space for tossing.
#[derive(Clone, Default)]
pub(super) struct Coins {
    tosses: Vec<Bits>,
    /// Each group with an unsettled coin, and which coins those are.
    open: Vec<(usize, u128)>,
}

impl Coins {
    /// Replaces `heads` with one toss for each of `slots` slots, a multiple of 64.
    pub(super) fn toss(
        &mut self,
        draws: &Draws,
        stream: Stream,
        biases: &Biases,
        slots: usize,
        heads: &mut Vec<u64>,
    ) {
        let groups = slots.div_ceil(LANES);
        heads.clear();
        heads.resize(2 * groups, 0);
        self.open.clear();
        self.open.extend((0..groups).map(|group| (group, !0)));
        self.settle::<FIRST_TOSSES>(draws, stream, biases, 0, heads);
        for plane in (FIRST_TOSSES..PLANES).step_by(LATER_TOSSES) {
            if self.open.is_empty() {
                break;
            }
            self.settle::<LATER_TOSSES>(draws, stream, biases, plane, heads);
        }
        heads.truncate(slots / 64);
    }

    /// Makes the next `TOSSES` fair tosses for every open group.
    fn settle<const TOSSES: usize>(
        &mut self,
        draws: &Draws,
        stream: Stream,
        biases: &Biases,
        plane: usize,
        heads: &mut [u64],
    ) {
        self.tosses
            .resize(self.open.len() * TOSSES, Bits::default());
        let (rows, _) = self.tosses.as_chunks_mut::<TOSSES>();
        for (row, &(group, _)) in rows.iter_mut().zip(&self.open) {
            *row = std::array::from_fn(|toss| stream.counter(PLANES * group + plane + toss));
        }
        draws.resolve(&mut self.tosses);
        let mut still_open = 0;
        for (index, row) in self.tosses.as_chunks::<TOSSES>().0.iter().enumerate() {
            let (group, mut open) = self.open[index];
            let bias = &biases.0[PLANES * group + plane..][..TOSSES];
            let mut shown = 0;
            for (&toss, &bit) in row.iter().zip(bias) {
                let settled = open & u128::from_le_bytes(toss);
                shown |= settled & u128::from_le_bytes(bit);
                open ^= settled;
            }
            heads[2 * group] |= shown as u64;
            heads[2 * group + 1] |= (shown >> 64) as u64;
            self.open[still_open] = (group, open);
            still_open += usize::from(open != 0);
        }
        self.open.truncate(still_open);
    }
}

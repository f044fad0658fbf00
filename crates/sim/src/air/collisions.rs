//! Finds the slots in which exactly one transmission reaches a receiver.

use quiet_mesh_core::{Plan, StationId};

use super::reach::{Hop, Reach};

/// A block is resolved this many words at a time, so that a radio's mask is one cache line.
const TILE_WORDS: usize = 8;
pub(super) const TILE_SLOTS: usize = 64 * TILE_WORDS;

type Mask = [u64; TILE_WORDS];
pub(super) type Ranges = [[u16; 64]; TILE_WORDS];

/// The clean slots of one tile of a block.
pub(super) struct Clean<'a> {
    reach: &'a Reach,
    on_air: Vec<Mask>,
    /// Each station's range in each slot, in the words in which it is on the air.
    ranges: &'a mut Vec<Ranges>,
    is_all_full_power: bool,
    /// For each station and then each post.
    clean: Vec<Mask>,
}

impl<'a> Clean<'a> {
    /// `ranges` is room to work in.
    pub fn new(reach: &'a Reach, stations: usize, ranges: &'a mut Vec<Ranges>) -> Self {
        Clean {
            reach,
            on_air: vec![Mask::default(); stations],
            ranges,
            is_all_full_power: true,
            clean: vec![Mask::default(); reach.sources.len()],
        }
    }

    /// Turns to another tile of the same plans.
    pub fn find(&mut self, plans: &[Option<&Plan>], tile: usize) {
        self.clean[plans.len()..].fill([!0; TILE_WORDS]);
        for ((plan, on_air), listening) in plans.iter().zip(&mut self.on_air).zip(&mut self.clean) {
            *on_air = plan.map_or_else(Mask::default, |plan| cut_tile(&plan.transmit, tile));
            let listen = plan.map_or_else(Mask::default, |plan| cut_tile(&plan.listen, tile));
            *listening = std::array::from_fn(|word| listen[word] & !on_air[word]);
        }
        self.is_all_full_power = plans.iter().flatten().all(|plan| plan.ranges.is_empty());
        if self.is_all_full_power {
            return keep_lone_at_full_power(&self.reach.sources, &self.on_air, &mut self.clean);
        }
        self.ranges.resize(plans.len(), [[0; 64]; TILE_WORDS]);
        for ((plan, on_air), ranges) in plans.iter().zip(&self.on_air).zip(&mut *self.ranges) {
            for (word, &on) in on_air.iter().enumerate().filter(|it| *it.1 != 0) {
                ranges[word] = match plan.filter(|plan| !plan.ranges.is_empty()) {
                    Some(plan) => cut_tile(&plan.ranges, tile * TILE_WORDS + word),
                    None => std::array::from_fn(|slot| u16::MAX * (on >> slot & 1) as u16),
                };
            }
        }
        keep_lone(
            &self.reach.sources,
            &self.on_air,
            self.ranges,
            &mut self.clean,
        );
    }

    pub fn holds(&self, receiver: usize, offset: u32) -> bool {
        bit(&self.clean[receiver], offset)
    }

    pub fn spoil(&mut self, receiver: usize, offset: u32) {
        self.clean[receiver][offset as usize / 64 % TILE_WORDS] &= !(1 << (offset % 64));
    }

    pub fn reaches(&self, speaker: usize, hearer: StationId, offset: u32) -> bool {
        let range = self.range(speaker, offset);
        let mut hops = self.reach.hearers[speaker].iter();
        hops.any(|hop| hop.end == hearer && hop.needs <= range)
    }

    /// Copies to `chosen` the stations that receive a speaker's frame, and counts them.
    #[inline]
    pub fn listeners(&self, speaker: usize, offset: u32, chosen: &mut [u16]) -> usize {
        let (hops, range) = (&self.reach.hearers[speaker], self.range(speaker, offset));
        select(hops, range, &self.clean, offset, chosen)
    }

    /// As [`Self::listeners`], for the posts.
    #[inline]
    pub fn posts(&self, speaker: usize, offset: u32, chosen: &mut [u16]) -> usize {
        let (hops, range) = (&self.reach.posts[speaker], self.range(speaker, offset));
        select(
            hops,
            range,
            &self.clean[self.on_air.len()..],
            offset,
            chosen,
        )
    }

    fn range(&self, speaker: usize, offset: u32) -> u16 {
        match self.is_all_full_power {
            true => u16::MAX,
            false => self.ranges[speaker].as_flattened()[offset as usize % TILE_SLOTS],
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn keep_lone_at_full_power(sources: &[Vec<Hop>], on_air: &[Mask], listening: &mut [Mask]) {
    let awake = sources.iter().zip(listening);
    for (sources, listening) in awake.filter(|it| *it.1 != Mask::default()) {
        let (mut once, mut twice) = (Mask::default(), Mask::default());
        for source in sources {
            let on = &on_air[usize::from(source.end)];
            for word in 0..TILE_WORDS {
                twice[word] |= once[word] & on[word];
                once[word] |= on[word];
            }
        }
        for word in 0..TILE_WORDS {
            listening[word] &= once[word] & !twice[word];
        }
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn keep_lone(sources: &[Vec<Hop>], on_air: &[Mask], ranges: &[Ranges], listening: &mut [Mask]) {
    for (sources, listening) in sources.iter().zip(listening) {
        for (word, listening) in listening.iter_mut().enumerate().filter(|it| *it.1 != 0) {
            let mut arrivals = [0u16; 64];
            for source in sources
                .iter()
                .filter(|it| on_air[usize::from(it.end)][word] != 0)
            {
                let ranges = &ranges[usize::from(source.end)][word];
                for slot in 0..64 {
                    arrivals[slot] += u16::from(ranges[slot] >= source.needs);
                }
            }
            *listening &= pack(arrivals.map(|count| u8::from(count == 1)));
        }
    }
}

/// One bit for each flag. The product gathers the low bits of eight bytes in its top byte.
#[inline]
fn pack(flags: [u8; 64]) -> u64 {
    let (eights, _) = flags.as_chunks();
    let byte = |at: usize| {
        (u64::from_le_bytes(eights[at]).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    };
    u64::from_le_bytes(std::array::from_fn(byte))
}

#[inline]
fn cut_tile<T: Copy + Default, const N: usize>(block: &[T], tile: usize) -> [T; N] {
    let rest = block.get(tile * N..).unwrap_or_default();
    match rest.first_chunk() {
        Some(&whole) => whole,
        None => {
            let mut padded = [T::default(); N];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        }
    }
}

#[inline]
fn bit(mask: &Mask, offset: u32) -> bool {
    mask[offset as usize / 64 % TILE_WORDS] >> (offset % 64) & 1 == 1
}

/// It does not branch on the bit, which no predictor could guess.
#[inline]
fn select(hops: &[Hop], range: u16, clean: &[Mask], offset: u32, chosen: &mut [u16]) -> usize {
    let mut count = 0;
    for hop in hops {
        chosen[count] = hop.end;
        count += usize::from(bit(&clean[usize::from(hop.end)], offset) & (hop.needs <= range));
    }
    count
}

//! Finds the slots in which exactly one transmission reaches a receiver.

use quiet_mesh_core::{FULL_RANGE, Plan};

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
    /// Whether every transmission is at full power, and no receiver is muffled.
    is_all_full_power: bool,
    /// Each station's muffled slots and its hearing in them, or nothing if none has any.
    muffled: Vec<(Mask, u16)>,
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
            muffled: Vec::new(),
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
        self.muffled.clear();
        if plans.iter().flatten().any(|plan| !plan.muffled.is_empty()) {
            let muffled = |plan: &Plan| (cut_tile(&plan.muffled, tile), plan.hearing);
            self.muffled
                .extend(plans.iter().map(|it| it.map(muffled).unwrap_or_default()));
        }
        self.is_all_full_power =
            self.muffled.is_empty() && plans.iter().flatten().all(|plan| plan.ranges.is_empty());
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
            &self.muffled,
            &mut self.clean,
        );
    }

    fn holds(&self, receiver: usize, offset: u32) -> bool {
        bit(&self.clean[receiver], offset)
    }

    fn spans(&self, hop: &Hop, range: u16, offset: u32) -> bool {
        let muffled = self
            .muffled
            .get(usize::from(hop.end))
            .filter(|it| bit(&it.0, offset));
        let hearing = muffled.map_or(FULL_RANGE, |it| it.1);
        u32::from(hop.needs) * u32::from(FULL_RANGE) <= u32::from(range) * u32::from(hearing)
    }

    /// Copies to `chosen` the stations that receive a speaker's frame, and counts them.
    #[inline]
    pub fn listeners(&self, speaker: usize, offset: u32, chosen: &mut [u16]) -> usize {
        let (hops, range) = (&self.reach.hearers[speaker], self.range(speaker, offset));
        if self.muffled.is_empty() {
            return select(hops, range, &self.clean, offset, chosen);
        }
        let heard = hops
            .iter()
            .filter(|it| self.holds(it.end.into(), offset) && self.spans(it, range, offset));
        heard.fold(0, |count, hop| {
            chosen[count] = hop.end;
            count + 1
        })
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
fn keep_lone(
    sources: &[Vec<Hop>],
    on_air: &[Mask],
    ranges: &[Ranges],
    muffled: &[(Mask, u16)],
    listening: &mut [Mask],
) {
    for (receiver, (sources, listening)) in sources.iter().zip(listening).enumerate() {
        for (word, listening) in listening.iter_mut().enumerate().filter(|it| *it.1 != 0) {
            let (muffled, hearing) = muffled
                .get(receiver)
                .map_or((0, 0), |it| (it.0[word], it.1));
            for (slots, hearing) in [(!muffled, FULL_RANGE), (muffled, hearing)] {
                if *listening & slots == 0 {
                    continue;
                }
                let mut arrivals = [0u16; 64];
                for source in sources
                    .iter()
                    .filter(|it| on_air[usize::from(it.end)][word] != 0)
                {
                    let Some(needs) = needed_with(hearing, source.needs) else {
                        continue;
                    };
                    let ranges = &ranges[usize::from(source.end)][word];
                    for slot in 0..64 {
                        arrivals[slot] += u16::from(ranges[slot] >= needs);
                    }
                }
                *listening &= !slots | Plan::mask(arrivals.map(|count| u8::from(count == 1)));
            }
        }
    }
}

/// The least range that a receiver with this `hearing` hears over a path, if there is one.
#[inline]
fn needed_with(hearing: u16, needs: u16) -> Option<u16> {
    match hearing {
        FULL_RANGE => Some(needs),
        0 => None,
        _ => (u32::from(needs) * u32::from(FULL_RANGE))
            .div_ceil(hearing.into())
            .try_into()
            .ok(),
    }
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

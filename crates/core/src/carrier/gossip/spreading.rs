use crate::basics::set::StationSet;
use crate::carrier::gossip::frames::{Layout, PARTS};
use crate::wire::mix::mix;

/// How many blocks back a set's latest members can be told.
const BLOCKS: usize = 4;

/// A set that only grows, and may be too large for one frame.
#[derive(Clone, Debug)]
pub(crate) struct Spreading {
    pub set: StationSet,
    /// The set as it was at the start of this block and of those before.
    earlier: [StationSet; BLOCKS],
}

impl Spreading {
    pub fn new(stations: usize) -> Self {
        Spreading {
            set: StationSet::new(stations),
            earlier: [(); BLOCKS].map(|()| StationSet::new(stations)),
        }
    }

    pub fn start_block(&mut self) {
        self.earlier.rotate_right(1);
        self.earlier[0].0.clone_from(&self.set.0);
    }

    /// The members that are new since each of the last few blocks began, the most first.
    pub fn latest(&self) -> impl Iterator<Item = StationSet> {
        self.earlier
            .iter()
            .rev()
            .map(|earlier| self.set.without(earlier))
    }

    /// The set's parts, those with the most news first. When a frame has no room for all, a part
    /// that has fallen behind then catches up at full speed.
    pub fn parts_by_news(&self, layout: &Layout, seed: u64) -> impl Iterator<Item = usize> {
        let news = [0, 1].map(|age| self.set.without(&self.earlier[age]));
        let mut parts: [_; PARTS] = core::array::from_fn(|part| {
            let count = |news: &StationSet| news.0.count_ones(layout.ids_of(part)) as u64;
            let news: u64 = news.iter().map(count).sum();
            // Neighbours with the same news should not all leave out the same parts.
            ((news + 1) * (256 + mix(seed, part as u64) % 256), part)
        });
        parts.sort_unstable();
        let count = layout.parts();
        parts
            .into_iter()
            .rev()
            .map(|(_, part)| part)
            .filter(move |&part| part < count)
    }
}

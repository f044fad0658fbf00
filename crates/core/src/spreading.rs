use crate::frame::{Layout, PARTS};
use crate::mix::mix;
use crate::set::StationSet;

/// A set that only grows, and may be too large for one frame.
#[derive(Clone, Debug)]
pub(crate) struct Spreading {
    pub set: StationSet,
    /// The set as it was at the start of this block and of the one before.
    earlier: [StationSet; 2],
}

impl Spreading {
    pub fn new(stations: usize) -> Self {
        Spreading {
            set: StationSet::new(stations),
            earlier: [(); 2].map(|()| StationSet::new(stations)),
        }
    }

    pub fn start_block(&mut self) {
        self.earlier.swap(0, 1);
        self.earlier[0].words.copy_from_slice(&self.set.words);
    }

    /// The set's parts, those with the most news first. When a frame has no room for all, a part
    /// that has fallen behind then catches up at full speed.
    pub fn parts_by_news(&self, layout: &Layout, seed: u64) -> impl Iterator<Item = usize> {
        let mut parts: [_; PARTS] = std::array::from_fn(|part| {
            let news = |(index, _): (usize, u32)| {
                let since = self.earlier.iter().map(|earlier| earlier.words[index]);
                since
                    .map(|earlier| (self.set.words[index] & !earlier).count_ones())
                    .sum::<u32>()
            };
            let news: u32 = layout.words_of(part).map(news).sum();
            // Neighbours with the same news should not all leave out the same parts.
            (
                u64::from(news + 1) * (256 + mix(seed, part as u64) % 256),
                part,
            )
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

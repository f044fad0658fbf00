use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};

use quiet_mesh_core::Slot;

use super::{CLOSE_SLOTS, Family, Layout, MOMENTS, Row, WINDOWS, pair_index};

/// Turns one run's tap into a [`Row`] as it is heard, and keeps no frame.
pub struct Extractor {
    layout: Layout,
    counts: Counts,
    posts: Vec<PostTally>,
    /// Every (slot, post) that a later frame could still be close to.
    recent: VecDeque<(Slot, usize)>,
    /// For each repeat family and digest, the last slot in which it was heard.
    seen: HashMap<(usize, u64), Slot>,
    hasher: RandomState,
}

/// The row so far, family by family.
struct Counts(Vec<Vec<u64>>);

impl Counts {
    fn at(&mut self, family: Family, index: usize) -> &mut u64 {
        &mut self.0[family as usize][index]
    }

    /// The bin `index`, or the last bin for an index beyond it.
    fn capped(&mut self, family: Family, index: usize) -> &mut u64 {
        let last = self.0[family as usize].len() - 1;
        self.at(family, index.min(last))
    }
}

#[derive(Clone)]
struct PostTally {
    /// The slots heard within a lap of the latest.
    last_lap: VecDeque<Slot>,
    frames_in_lap: Vec<u32>,
    /// For each position in the frame, how often each value stood there.
    bytes: Vec<[u32; 256]>,
}

impl Extractor {
    pub fn new(layout: Layout) -> Self {
        let laps = (layout.timing.slots_per_run).div_ceil(layout.timing.lap_slots);
        let post = PostTally {
            last_lap: VecDeque::new(),
            frames_in_lap: vec![0; laps as usize],
            bytes: vec![[0; 256]; layout.timing.frame_len],
        };
        let zeros = |family| vec![0; layout.columns(family).len()];
        Extractor {
            layout,
            counts: Counts(Family::all().map(zeros).collect()),
            posts: vec![post; layout.posts],
            recent: VecDeque::new(),
            seen: HashMap::new(),
            hasher: RandomState::new(),
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Counts a frame of `len` bytes, of which the tap kept `frame`. Slots must not go back or
    /// pass the deadline, and a post hears one frame a slot.
    pub fn hear(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        let window = self.layout.part(slot, WINDOWS);
        let moment = self.layout.part(slot, MOMENTS);
        *self.counts.at(Family::Frames, 0) += 1;
        *self.counts.at(Family::PostFrames, post) += 1;
        *self
            .counts
            .at(Family::WindowFrames, post * WINDOWS + window) += 1;
        *self.counts.at(Family::MomentFrames, moment) += 1;
        self.count_rhythm(slot, post);
        self.count_coincidences(slot, post);
        self.count_content(slot, post, len, frame);
    }

    /// Counts `slots` slots from about `first` on in which a post sensed energy.
    pub fn sense(&mut self, first: Slot, post: usize, slots: u64) {
        let window = self.layout.part(first, WINDOWS);
        *self.counts.at(Family::Busy, post) += slots;
        *self.counts.at(Family::WindowBusy, post * WINDOWS + window) += slots;
    }

    /// The features of the whole run.
    pub fn finish(mut self) -> Row {
        for post in 0..self.layout.posts {
            self.count_gap(self.layout.timing.slots_per_run, post);
            *self.counts.at(Family::GapSquares, post) /= self.lap().pow(2);
            // A post expects one frame a lap.
            let laps = self.posts[post].frames_in_lap.iter();
            *self.counts.at(Family::UnevenLaps, post) = laps
                .map(|&frames| u64::from(frames.abs_diff(1)).pow(2))
                .sum();
        }
        self.summarise_bytes();
        self.counts.0.concat()
    }

    fn lap(&self) -> Slot {
        self.layout.timing.lap_slots
    }

    fn count_gap(&mut self, slot: Slot, post: usize) {
        let gap = slot - self.posts[post].last_lap.back().unwrap_or(&0);
        let longest = self.counts.at(Family::LongestGap, post);
        *longest = gap.max(*longest);
        *self.counts.at(Family::GapSquares, post) += gap * gap;
        let bits = Slot::BITS - gap.leading_zeros();
        *self.counts.capped(Family::GapSizes, bits as usize) += 1;
    }

    fn count_rhythm(&mut self, slot: Slot, post: usize) {
        self.count_gap(slot, post);
        let lap = self.lap();
        let tally = &mut self.posts[post];
        tally.frames_in_lap[(slot / lap) as usize] += 1;
        tally.last_lap.push_back(slot);
        while let Some(earlier) = tally.last_lap.pop_front_if(|&mut at| at + lap <= slot) {
            *self.counts.at(Family::LapEchoes, post) += u64::from(earlier + lap == slot);
        }
    }

    fn count_coincidences(&mut self, slot: Slot, post: usize) {
        let too_old = |&mut (at, _): &mut (Slot, usize)| at + CLOSE_SLOTS < slot;
        while self.recent.pop_front_if(too_old).is_some() {}
        let mut crowd = 1;
        for &(earlier, other) in &self.recent {
            *self.counts.at(Family::Lags, (slot - earlier) as usize) += 1;
            if earlier == slot {
                crowd += 1;
                *self.counts.at(Family::Together, pair_index(post, other)) += 1;
            } else if other != post {
                *self.counts.at(Family::Close, pair_index(post, other)) += 1;
            }
        }
        if crowd > 1 {
            *self.counts.capped(Family::Crowds, crowd - 1) -= 1;
        }
        *self.counts.capped(Family::Crowds, crowd) += 1;
        self.recent.push_back((slot, post));
    }

    fn count_content(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        *self.counts.at(Family::Bytes, 0) += len as u64;
        *self.counts.at(Family::OddLengths, post) += u64::from(len != self.layout.timing.frame_len);
        let repeatable = [
            (Family::RepeatedFrames, frame),
            (Family::RepeatedStarts, &frame[..frame.len().min(6)]),
        ];
        for (family, bytes) in repeatable {
            let digest = (family as usize, self.hasher.hash_one(bytes));
            let earlier = self.seen.insert(digest, slot);
            *self.counts.at(family, 0) += u64::from(earlier.is_some_and(|at| at != slot));
        }
        for (values, &byte) in self.posts[post].bytes.iter_mut().zip(frame) {
            values[usize::from(byte)] += 1;
        }
    }

    fn summarise_bytes(&mut self) {
        for position in 0..self.layout.timing.frame_len {
            let (mut bytes, mut sum) = (0, 0);
            for (post, tally) in self.posts.iter().enumerate() {
                let (mut heard, mut squares) = (0, 0);
                for (value, &count) in tally.bytes[position].iter().enumerate() {
                    let count = u64::from(count);
                    *self.counts.at(Family::ByteValues, value) += count;
                    heard += count;
                    squares += count * count;
                    sum += count * value as u64;
                }
                bytes += heard;
                let chi_square = (256 * squares).checked_div(heard).unwrap_or(0) - heard;
                *self.counts.at(Family::PositionSkew, position) += chi_square;
                let worst = self.counts.at(Family::PostSkew, post);
                *worst = chi_square.max(*worst);
            }
            *self.counts.at(Family::ByteMeans, position) =
                (1000 * sum).checked_div(bytes).unwrap_or(0);
        }
        // As counts, these would be 256 noisy copies of the number of frames.
        let values = &mut self.counts.0[Family::ByteValues as usize];
        let bytes = values.iter().sum::<u64>().max(1);
        values
            .iter_mut()
            .for_each(|count| *count = *count * 1_000_000 / bytes);
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::{Class, Timing};

    use super::*;

    #[test]
    fn a_small_tap_is_counted_exactly() {
        let timing = Timing {
            slots_per_run: 100,
            frame_len: 2,
            ..Timing::of(&Class::new(10, 5, 1, 5))
        };
        let layout = Layout { posts: 3, timing };
        let mut extractor = Extractor::new(layout);
        extractor.hear(5, 0, 2, &[1, 2]);
        extractor.hear(5, 2, 2, &[1, 2]);
        extractor.hear(7, 1, 3, &[9, 9]);
        extractor.hear(15, 0, 2, &[1, 2]);
        extractor.sense(95, 1, 4);
        let row = extractor.finish();
        let family = |family| &row[layout.columns(family)];
        assert_eq!(row.len(), layout.features().len());
        assert_eq!(family(Family::PostFrames), [2, 1, 1]);
        assert_eq!(family(Family::WindowFrames)[..3], [1, 1, 0]);
        assert_eq!(family(Family::LongestGap), [85, 93, 95]);
        assert_eq!(family(Family::UnevenLaps), [8, 9, 9]);
        assert_eq!(family(Family::LapEchoes), [1, 0, 0]);
        assert_eq!(family(Family::Together), [0, 1, 0]);
        assert_eq!(family(Family::Close), [1, 0, 1]);
        assert_eq!(family(Family::Lags), [1, 0, 2, 0]);
        assert_eq!(family(Family::Crowds)[..4], [0, 2, 1, 0]);
        assert_eq!(family(Family::RepeatedFrames), [1]);
        assert_eq!(family(Family::OddLengths), [0, 1, 0]);
        assert_eq!(family(Family::ByteMeans), [3000, 3750]);
        assert_eq!(family(Family::PostSkew), [510, 255, 255]);
        assert_eq!(family(Family::WindowBusy)[19], 4);
        let together = &layout.features()[layout.columns(Family::Together)];
        assert_eq!(together[1].locate(&[10, 11, 12]), "posts 10 and 12");
    }

    #[test]
    fn families_are_listed_in_the_order_of_their_variants() {
        assert!(
            Family::all()
                .zip(0..)
                .all(|(family, at)| family as usize == at)
        );
    }
}

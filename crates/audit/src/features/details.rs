//! The rhythm and the bytes of a tap. A schedule that draws each slot afresh leaves nothing in
//! them, so they are there to catch a protocol or a daemon that goes wrong.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};

use quiet_mesh_core::{Slot, Timing};

use self::Family::*;

/// The stretches of a run that are counted for each post, and the finer ones for all together.
const WINDOWS: usize = 10;
const MOMENTS: usize = 64;
/// Frames count as close when at most this many slots apart.
const CLOSE_SLOTS: Slot = 3;

/// What a family has its values for.
#[derive(Clone, Copy)]
pub(crate) enum Axis {
    /// This many for each post.
    Posts(usize),
    Bins(usize),
    /// Each byte of the frame.
    Positions,
}

/// Declares each family of values with its axis and its meaning.
macro_rules! families {
    ($($name:ident: $axis:expr, $meaning:literal;)*) => {
        #[derive(Clone, Copy)]
        enum Family { $($name),* }

        pub(crate) const FAMILIES: &[(Axis, &str)] = &[$(($axis, $meaning)),*];
    };
}

families! {
    WindowFrames: Axis::Posts(WINDOWS), "frames heard in a tenth of the run";
    MomentFrames: Axis::Bins(MOMENTS), "frames heard in a 64th of the run";
    LongestGap: Axis::Posts(1), "longest silence in slots";
    GapSquares: Axis::Posts(1), "sum of squared gaps in laps";
    GapSizes: Axis::Bins(24), "gaps of one size";
    UnevenLaps: Axis::Posts(1), "unevenness of frames from lap to lap";
    LapEchoes: Axis::Posts(1), "frames exactly a lap apart";
    Close: Axis::Posts(1), "frames 1 to 3 slots after another";
    Lags: Axis::Bins(CLOSE_SLOTS as usize + 1), "pairs of frames at one lag";
    Crowds: Axis::Bins(9), "slots heard by a number of posts";
    OutOfOrder: Axis::Posts(2), "rows of a slot that are out of the posts' order";
    Repeats: Axis::Bins(2), "frames, or their first bytes, heard again";
    Lengths: Axis::Posts(1), "mean length of a frame";
    ByteValues: Axis::Bins(256), "share of the bytes with one value";
    ByteMeans: Axis::Positions, "mean of one byte of the frame";
    PositionSkew: Axis::Positions, "chi-square of one byte of the frame";
    PostSkew: Axis::Posts(1), "chi-square of the least random byte";
}

/// Whether a run with these details had any frame, and whether its tap kept any of their bytes.
pub(super) fn frames_and_bytes(details: &[Vec<f32>]) -> [bool; 2] {
    let has = |family| {
        details
            .get(family as usize)
            .is_some_and(|it| it.iter().any(|&it| it > 0.0))
    };
    [WindowFrames, ByteValues].map(has)
}

/// Takes the details from one run's tap as it is heard, and keeps no frame.
pub(crate) struct Details {
    timing: Timing,
    values: Values,
    posts: Vec<PostTally>,
    /// The slot of every frame that a later one could still be close to.
    recent: VecDeque<Slot>,
    /// For each length of prefix and digest, the last slot in which it was heard.
    seen: HashMap<(usize, u64), Slot>,
    hasher: RandomState,
}

struct Values(Vec<Vec<f64>>);

impl Values {
    /// A family's value `index`, or its last for an index beyond that.
    fn at(&mut self, family: Family, index: usize) -> &mut f64 {
        let values = &mut self.0[family as usize];
        let last = values.len() - 1;
        &mut values[index.min(last)]
    }
}

#[derive(Clone)]
struct PostTally {
    /// The slots heard within a lap of the latest.
    last_lap: VecDeque<Slot>,
    frames_in_lap: Vec<f64>,
    /// For each position in the frame, how often each value stood there.
    bytes: Vec<[u32; 256]>,
}

impl Details {
    pub fn new(timing: Timing, posts: usize) -> Self {
        let post = PostTally {
            last_lap: VecDeque::new(),
            frames_in_lap: vec![0.0; timing.slots_per_run.div_ceil(timing.lap_slots) as usize],
            bytes: vec![[0; 256]; timing.frame_len],
        };
        let width = |axis| match axis {
            Axis::Posts(each) => posts * each,
            Axis::Bins(bins) => bins,
            Axis::Positions => timing.frame_len,
        };
        Details {
            values: Values(FAMILIES.iter().map(|it| vec![0.0; width(it.0)]).collect()),
            timing,
            posts: vec![post; posts],
            recent: VecDeque::new(),
            seen: HashMap::new(),
            hasher: RandomState::new(),
        }
    }

    /// Counts a frame of `len` bytes, of which the tap kept `frame`. Slots must not go back.
    pub fn hear(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        let part = |parts: usize| (slot * parts as Slot / self.timing.slots_per_run) as usize;
        *self.values.at(WindowFrames, post * WINDOWS + part(WINDOWS)) += 1.0;
        *self.values.at(MomentFrames, part(MOMENTS)) += 1.0;
        self.count_rhythm(slot, post);
        self.count_coincidences(slot, post);
        self.count_content(slot, post, len, frame);
    }

    /// Counts two rows of a file that follow each other within a slot.
    pub fn count_order(&mut self, [first, second]: [usize; 2]) {
        *self.values.at(OutOfOrder, 2 * first) += f64::from(first > second);
        *self.values.at(OutOfOrder, 2 * second + 1) += f64::from(first > second);
    }

    /// The values of each of [`FAMILIES`].
    pub fn finish(mut self) -> Vec<Vec<f32>> {
        for post in 0..self.posts.len() {
            self.count_gap(self.timing.slots_per_run, post);
            let laps = &self.posts[post].frames_in_lap;
            let frames = laps.iter().sum::<f64>().max(1.0);
            let dispersion = crate::learn::variance(laps) * laps.len() as f64 / frames;
            *self.values.at(UnevenLaps, post) = dispersion;
            *self.values.at(Lengths, post) /= frames;
        }
        self.summarise_bytes();
        let narrow = |values: Vec<f64>| values.into_iter().map(|it| it as f32).collect();
        self.values.0.into_iter().map(narrow).collect()
    }

    fn count_gap(&mut self, slot: Slot, post: usize) {
        let gap = slot - self.posts[post].last_lap.back().unwrap_or(&0);
        let longest = self.values.at(LongestGap, post);
        *longest = longest.max(gap as f64);
        *self.values.at(GapSquares, post) += (gap as f64 / self.timing.lap_slots as f64).powi(2);
        let bits = Slot::BITS - gap.leading_zeros();
        *self.values.at(GapSizes, bits as usize) += 1.0;
    }

    fn count_rhythm(&mut self, slot: Slot, post: usize) {
        self.count_gap(slot, post);
        let (lap, tally) = (self.timing.lap_slots, &mut self.posts[post]);
        tally.frames_in_lap[(slot / lap) as usize] += 1.0;
        tally.last_lap.push_back(slot);
        while let Some(earlier) = tally.last_lap.pop_front_if(|&mut at| at + lap <= slot) {
            *self.values.at(LapEchoes, post) += f64::from(earlier + lap == slot);
        }
    }

    fn count_coincidences(&mut self, slot: Slot, post: usize) {
        self.recent.retain(|&at| at + CLOSE_SLOTS >= slot);
        let mut crowd = 1;
        for &earlier in &self.recent {
            *self.values.at(Lags, (slot - earlier) as usize) += 1.0;
            *self.values.at(Close, post) += f64::from(earlier != slot);
            crowd += usize::from(earlier == slot);
        }
        *self.values.at(Crowds, crowd - 1) -= f64::from(crowd > 1);
        *self.values.at(Crowds, crowd) += 1.0;
        self.recent.push_back(slot);
    }

    fn count_content(&mut self, slot: Slot, post: usize, len: usize, frame: &[u8]) {
        *self.values.at(Lengths, post) += len as f64;
        for (bin, bytes) in [(0, frame), (1, &frame[..frame.len().min(6)])] {
            let earlier = self.seen.insert((bin, self.hasher.hash_one(bytes)), slot);
            *self.values.at(Repeats, bin) += f64::from(earlier.is_some_and(|at| at != slot));
        }
        for (values, &byte) in self.posts[post].bytes.iter_mut().zip(frame) {
            values[usize::from(byte)] += 1;
        }
    }

    fn summarise_bytes(&mut self) {
        for position in 0..self.timing.frame_len {
            let (mut bytes, mut sum) = (0.0, 0.0);
            for (post, tally) in self.posts.iter().enumerate() {
                let (mut heard, mut squares) = (0.0, 0.0);
                for (value, count) in tally.bytes[position].map(f64::from).into_iter().enumerate() {
                    *self.values.at(ByteValues, value) += count;
                    heard += count;
                    squares += count * count;
                    sum += count * value as f64;
                }
                bytes += heard;
                let chi_square = 256.0 * squares / f64::max(heard, 1.0) - heard;
                *self.values.at(PositionSkew, position) += chi_square;
                let worst = self.values.at(PostSkew, post);
                *worst = worst.max(chi_square);
            }
            *self.values.at(ByteMeans, position) = sum / f64::max(bytes, 1.0);
        }
        // As counts, these would be 256 noisy copies of the number of frames.
        let values = &mut self.values.0[ByteValues as usize];
        let bytes = values.iter().sum::<f64>().max(1.0);
        values.iter_mut().for_each(|count| *count /= bytes);
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Class;

    use super::*;

    #[test]
    fn a_small_tap_is_counted_exactly() {
        let timing = Timing {
            slots_per_run: 100,
            lap_slots: 10,
            frame_len: 2,
            ..Timing::of(&Class::new(10, 5, 1, 5))
        };
        let mut details = Details::new(timing, 3);
        details.hear(5, 0, 2, &[1, 2]);
        details.hear(5, 2, 2, &[1, 2]);
        details.hear(7, 1, 3, &[9, 9]);
        details.hear(15, 0, 2, &[1, 2]);
        let values = details.finish();
        let family = |family: Family| &values[family as usize][..];
        assert_eq!(family(WindowFrames)[..3], [1.0, 1.0, 0.0]);
        assert_eq!(family(LongestGap), [85.0, 93.0, 95.0]);
        assert_eq!(family(LapEchoes), [1.0, 0.0, 0.0]);
        assert_eq!(family(Close), [0.0, 2.0, 0.0]);
        assert_eq!(family(Lags), [1.0, 0.0, 2.0, 0.0]);
        assert_eq!(family(Crowds)[..4], [0.0, 2.0, 1.0, 0.0]);
        assert_eq!(family(Repeats), [1.0, 1.0]);
        assert_eq!(family(Lengths), [2.0, 3.0, 2.0]);
        assert_eq!(family(ByteMeans), [3.0, 3.75]);
        assert_eq!(family(PostSkew), [510.0, 255.0, 255.0]);
    }
}

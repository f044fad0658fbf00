//! What the rival counts in one run's tap.

mod extractor;

use std::ops::Range;

use quiet_mesh_core::{Slot, Timing};
use serde::{Deserialize, Serialize};

pub use extractor::Extractor;

/// The most posts in an audit. The features grow with its square.
pub const MAX_POSTS: usize = 128;
/// The stretches of a run that are counted for each post.
pub const WINDOWS: usize = 10;
/// The finer stretches that are counted for all posts together.
const MOMENTS: usize = 64;
/// Frames at two posts count as close when at most this many slots apart.
const CLOSE_SLOTS: Slot = 3;

/// One run's features, in the order of [`Layout::features`].
pub type Row = Vec<u64>;

/// Features of one kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Frames,
    PostFrames,
    WindowFrames,
    MomentFrames,
    LongestGap,
    GapSquares,
    GapSizes,
    UnevenLaps,
    LapEchoes,
    Together,
    Close,
    Lags,
    Crowds,
    RepeatedFrames,
    RepeatedStarts,
    Bytes,
    OddLengths,
    ByteValues,
    ByteMeans,
    PositionSkew,
    PostSkew,
    Busy,
    WindowBusy,
}

/// What a family has one feature for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    Run,
    Post,
    PostWindow,
    Pair,
    Position,
    /// This many bins, each called by this word and its number.
    Bins(usize, &'static str),
}

/// Every family in the order of its variant, with its axis and its meaning.
#[rustfmt::skip]
const FAMILIES: [(Family, Axis, &str); 23] = [
    (Family::Frames, Axis::Run, "frames heard by all posts"),
    (Family::PostFrames, Axis::Post, "frames heard"),
    (Family::WindowFrames, Axis::PostWindow, "frames heard in a tenth of the run"),
    (Family::MomentFrames, Axis::Bins(MOMENTS, "part"), "frames heard in a 64th of the run"),
    (Family::LongestGap, Axis::Post, "longest silence in slots"),
    (Family::GapSquares, Axis::Post, "sum of squared gaps in laps"),
    (Family::GapSizes, Axis::Bins(24, "bits"), "gaps of one size"),
    (Family::UnevenLaps, Axis::Post, "unevenness of frames from lap to lap"),
    (Family::LapEchoes, Axis::Post, "frames exactly a lap apart"),
    (Family::Together, Axis::Pair, "frames in the same slot"),
    (Family::Close, Axis::Pair, "frames 1 to 3 slots apart"),
    (Family::Lags, Axis::Bins(CLOSE_SLOTS as usize + 1, "lag"), "pairs of frames at one lag"),
    (Family::Crowds, Axis::Bins(9, "posts"), "slots heard by a number of posts"),
    (Family::RepeatedFrames, Axis::Run, "frames heard again in a later slot"),
    (Family::RepeatedStarts, Axis::Run, "first 6 bytes heard again in a later slot"),
    (Family::Bytes, Axis::Run, "total length of the frames"),
    (Family::OddLengths, Axis::Post, "frames of an unusual length"),
    (Family::ByteValues, Axis::Bins(256, "value"), "bytes of one value, in a million"),
    (Family::ByteMeans, Axis::Position, "mean of one byte of the frame, in thousandths"),
    (Family::PositionSkew, Axis::Position, "chi-square of one byte of the frame"),
    (Family::PostSkew, Axis::Post, "chi-square of the least random byte"),
    (Family::Busy, Axis::Post, "slots with energy"),
    (Family::WindowBusy, Axis::PostWindow, "slots with energy in a tenth of the run"),
];

impl Family {
    pub fn all() -> impl Iterator<Item = Family> {
        FAMILIES.iter().map(|&(family, ..)| family)
    }

    pub fn axis(self) -> Axis {
        FAMILIES[self as usize].1
    }

    pub fn meaning(self) -> &'static str {
        FAMILIES[self as usize].2
    }
}

/// One number that the rival takes from every run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Feature {
    pub family: Family,
    /// The posts that it is about, by index. None means all of them.
    pub posts: Vec<usize>,
    /// Its window, byte or bin.
    pub bin: usize,
}

impl Feature {
    /// Which of its family it is, given each post's id.
    pub fn locate(&self, post_ids: &[u32]) -> String {
        let post = |index: usize| post_ids[self.posts[index]];
        match self.family.axis() {
            Axis::Run => "whole run".to_owned(),
            Axis::Post => format!("post {}", post(0)),
            Axis::PostWindow => format!("post {}, part {}", post(0), self.bin),
            Axis::Pair => format!("posts {} and {}", post(0), post(1)),
            Axis::Position => format!("byte {}", self.bin),
            Axis::Bins(_, word) => format!("{word} {}", self.bin),
        }
    }
}

/// Which features a run has. It follows from what is public.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub posts: usize,
    pub timing: Timing,
}

impl Layout {
    /// Where a family's features lie in a [`Row`].
    pub fn columns(&self, family: Family) -> Range<usize> {
        let earlier = Family::all().take(family as usize);
        let start = earlier.map(|family| self.width(family.axis())).sum();
        start..start + self.width(family.axis())
    }

    /// Every feature, in order.
    pub fn features(&self) -> Vec<Feature> {
        let pairs: Vec<Vec<usize>> = (0..self.posts)
            .flat_map(|high| (0..high).map(move |low| vec![low, high]))
            .collect();
        let pairs = &pairs;
        let members = |family: Family| {
            (0..self.width(family.axis())).map(move |index| {
                let (posts, bin) = match family.axis() {
                    Axis::Post => (vec![index], 0),
                    Axis::PostWindow => (vec![index / WINDOWS], index % WINDOWS),
                    Axis::Pair => (pairs[index].clone(), 0),
                    Axis::Run | Axis::Position | Axis::Bins(..) => (Vec::new(), index),
                };
                Feature { family, posts, bin }
            })
        };
        Family::all().flat_map(members).collect()
    }

    /// Which of `parts` equal stretches of the run a slot is in.
    fn part(&self, slot: Slot, parts: usize) -> usize {
        (slot * parts as Slot / self.timing.slots_per_run) as usize
    }

    fn width(&self, axis: Axis) -> usize {
        match axis {
            Axis::Run => 1,
            Axis::Post => self.posts,
            Axis::PostWindow => self.posts * WINDOWS,
            Axis::Pair => self.posts * self.posts.saturating_sub(1) / 2,
            Axis::Position => self.timing.frame_len,
            Axis::Bins(count, _) => count,
        }
    }
}

/// Where two different posts lie on [`Axis::Pair`].
pub fn pair_index(a: usize, b: usize) -> usize {
    a.max(b) * (a.max(b) - 1) / 2 + a.min(b)
}

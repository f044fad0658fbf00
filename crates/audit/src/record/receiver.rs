//! The channel's rule at the posts, for each kind of receiver, on 256 slots at a time.

use crate::features::{Counts, Groups, Slots};
use crate::world::Receiver;

/// A frame is captured if it is 6 dB the stronger. Power falls with the cube of the distance.
const CAPTURE_RANGE_RATIO: f32 = 1.587;

/// One station's frames or covers, as they reach a post.
pub(super) struct Arrival {
    /// Its row among all that is on the air, which is the same at every post.
    row: usize,
    is_frame: bool,
    /// Its range, over the least that would do.
    strength: f32,
}

/// Some posts, and what reaches each while a colour or a packing is open.
pub(super) struct Ears<'a> {
    pub counts: Counts,
    /// The posts that anything reaches, and the slots in which each post last got a frame.
    pub hearing: Vec<usize>,
    pub heard: Vec<Slots>,
    groups: &'a Groups,
    receiver: Receiver,
    arrivals: Vec<Vec<Arrival>>,
}

impl<'a> Ears<'a> {
    pub fn new(groups: &'a Groups, receiver: Receiver) -> Self {
        Ears {
            counts: Counts::new(groups),
            hearing: Vec::new(),
            heard: vec![Slots::NONE; groups.posts()],
            arrivals: (0..groups.posts()).map(|_| Vec::new()).collect(),
            groups,
            receiver,
        }
    }

    /// Forgets what reaches the posts.
    pub fn clear(&mut self) {
        for post in self.hearing.drain(..) {
            self.heard[post] = Slots::NONE;
            self.arrivals[post].clear();
        }
    }

    /// Has a row reach a post, if its `range` is what that `needs`. Posts must come in the order of
    /// [`Groups::by_component`].
    pub fn add(&mut self, post: usize, row: usize, is_frame: bool, [range, needs]: [u16; 2]) {
        if range >= needs {
            self.hearing
                .extend(self.arrivals[post].is_empty().then_some(post));
            let strength = f32::from(range) / f32::from(needs);
            self.arrivals[post].push(Arrival {
                row,
                is_frame,
                strength,
            });
        }
    }

    /// Counts some slots, given those in which each row is on the air.
    pub fn listen(&mut self, on_air: &[Slots]) {
        let any = |slots, it: &Arrival| slots | on_air[it.row];
        for &post in &self.hearing {
            let arrivals = &self.arrivals[post];
            let (mut once, mut spoiled) = (Slots::NONE, Slots::NONE);
            for it in arrivals {
                spoiled = spoiled | on_air[it.row] & (once | Slots::all_if(!it.is_frame));
                once = once | on_air[it.row];
            }
            let captured = |heard, frame: &Arrival| {
                let least = frame.strength / CAPTURE_RANGE_RATIO;
                let loud =
                    (arrivals.iter()).filter(|it| it.row != frame.row && it.strength >= least);
                heard | on_air[frame.row] & !loud.fold(Slots::NONE, any)
            };
            self.heard[post] = match self.receiver {
                Receiver::Capture => {
                    (arrivals.iter().filter(|it| it.is_frame)).fold(Slots::NONE, captured)
                }
                _ => once & !spoiled,
            };
            if self.receiver == Receiver::Energy {
                self.counts.sense(post, once);
            }
        }
        (self.counts).add(self.groups, &self.hearing, &self.heard, |a, b| {
            let reaches_b = |it: &&Arrival| self.arrivals[b].iter().any(|at| at.row == it.row);
            let frames = self.arrivals[a].iter().filter(|it| it.is_frame);
            frames.filter(reaches_b).fold(Slots::NONE, any)
        });
    }
}

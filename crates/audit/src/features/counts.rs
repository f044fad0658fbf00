use std::ops::{BitAnd, BitOr, Not};

use super::Groups;

/// The parts of a run that are counted apart: its quarters, or on cells its phases. Masks stay the
/// same within a run, so a change from part to part shows through them.
pub(crate) const PARTS: usize = 4;

/// A bit for each part.
pub(crate) const ALL_PARTS: u8 = (1 << PARTS) - 1;

/// One bit for each of up to 64 slots in each part of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Slots(pub [u64; PARTS]);

impl Slots {
    pub const NONE: Slots = Slots([0; PARTS]);

    /// Every slot, or none.
    pub fn all_if(is_so: bool) -> Self {
        Slots([u64::from(is_so).wrapping_neg(); PARTS])
    }

    /// Visits each slot, by its part and its place in that.
    pub fn for_each(self, mut visit: impl FnMut(usize, usize)) {
        for (part, mut left) in self.0.into_iter().enumerate() {
            while left != 0 {
                visit(part, left.trailing_zeros() as usize);
                left &= left - 1;
            }
        }
    }

    /// Every slot of the parts whose bits are set.
    pub fn of_parts(parts: u8) -> Self {
        Slots(std::array::from_fn(|part| {
            u64::from(parts >> part & 1).wrapping_neg()
        }))
    }
}

impl BitAnd for Slots {
    type Output = Slots;
    fn bitand(self, other: Slots) -> Slots {
        Slots(std::array::from_fn(|part| self.0[part] & other.0[part]))
    }
}

impl BitOr for Slots {
    type Output = Slots;
    fn bitor(self, other: Slots) -> Slots {
        Slots(std::array::from_fn(|part| self.0[part] | other.0[part]))
    }
}

impl Not for Slots {
    type Output = Slots;
    fn not(self) -> Slots {
        Slots(self.0.map(u64::not))
    }
}

/// A count of slots in each part of a run.
pub(crate) type ByPart = [u32; PARTS];

/// One run's slots, counted for each of [`Groups::all`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Counts {
    /// Every post of the group heard a frame.
    pub all: Vec<ByPart>,
    /// For a pair, both heard the same frame. For a single post, it heard one, and so did a post
    /// that shares no station with it.
    pub linked: Vec<ByPart>,
    /// For each post that detects energy, some transmission reached it.
    pub busy: Vec<ByPart>,
}

impl Counts {
    pub fn new(groups: &Groups) -> Self {
        Counts {
            all: vec![ByPart::default(); groups.all.len()],
            linked: vec![ByPart::default(); groups.all.len()],
            busy: vec![ByPart::default(); groups.posts()],
        }
    }

    /// Counts some slots. `heard` has those in which each post got a frame, which are none but for
    /// the posts in `hearing`. `same` says in which of them two posts got one and the same.
    pub fn add(
        &mut self,
        groups: &Groups,
        hearing: &[usize],
        heard: &[Slots],
        same: impl Fn(usize, usize) -> Slots,
    ) {
        let (mut once, mut twice) = (Slots::NONE, Slots::NONE);
        for component in hearing.chunk_by(|&a, &b| groups.component[a] == groups.component[b]) {
            let any = component
                .iter()
                .fold(Slots::NONE, |any, &post| any | heard[post]);
            (once, twice) = (once | any, twice | once & any);
        }
        for &a in hearing {
            count(&mut self.all[a], heard[a]);
            count(&mut self.linked[a], heard[a] & twice);
            for &(b, pair) in &groups.pairs[a] {
                let both = heard[a] & heard[b];
                if both != Slots::NONE {
                    count(&mut self.all[pair], both);
                    count(&mut self.linked[pair], both & same(a, b));
                }
            }
            for &([b, c], triple) in &groups.triples[a] {
                count(&mut self.all[triple], heard[a] & heard[b] & heard[c]);
            }
        }
    }

    pub fn frames(&self, post: usize) -> u32 {
        self.all[post].iter().sum()
    }
}

fn count(counts: &mut ByPart, slots: Slots) {
    for (count, slots) in counts.iter_mut().zip(slots.0) {
        *count += slots.count_ones();
    }
}

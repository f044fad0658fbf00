//! The contenders' coins, 256 slots at a time.
//!
//! Tossing is much of a run's cost, so one key's tosses are kept for every mesh that it plays.

use quiet_mesh_core::ContentionLevel;
use rand::prelude::*;

use crate::features::Slots;

/// A probability for each of some slots, as its leading binary digits.
type Planes = [Slots; 24];

/// Tosses, made when they are first asked for.
pub(super) struct Coins {
    /// For each level, the chance of drawing it if no earlier one is, and the level. With none, a
    /// level is uniform.
    law: Vec<[Planes; 2]>,
    columns: Vec<Column>,
    rng: SmallRng,
}

/// Some slots with a level each, and each contender's toss at those levels.
#[derive(Clone, Default)]
struct Column {
    levels: Option<Box<Planes>>,
    tosses: Vec<Slots>,
}

impl Coins {
    pub fn new(levels: &[ContentionLevel], columns: usize, rng: SmallRng) -> Self {
        let chances = |at: usize| {
            let rest: f64 = levels[at..].iter().map(|level| level.share).sum();
            [levels[at].share / rest, levels[at].probability].map(constant)
        };
        Coins {
            law: (0..levels.len()).map(chances).collect(),
            columns: vec![Column::default(); columns],
            rng,
        }
    }

    pub fn columns(&self) -> usize {
        self.columns.len()
    }

    /// The slots of a column in which its `contender`th coin shows heads.
    #[inline]
    pub fn heads(&mut self, column: usize, contender: usize) -> Slots {
        let Column { levels, tosses } = &mut self.columns[column];
        if contender >= tosses.len() {
            let levels = levels.get_or_insert_with(|| draw_levels(&self.law, &mut self.rng));
            tosses.resize_with((contender + 1).next_multiple_of(8), || {
                toss(levels, &mut self.rng)
            });
        }
        tosses[contender]
    }
}

fn constant(probability: f64) -> Planes {
    let digits = (probability * f64::from(u32::MAX)) as u32;
    std::array::from_fn(|plane| Slots::all_if(digits << plane >> 31 == 1))
}

fn draw_levels(law: &[[Planes; 2]], rng: &mut SmallRng) -> Box<Planes> {
    if law.is_empty() {
        return Box::new(std::array::from_fn(|_| fair(rng)));
    }
    let (mut planes, mut open) = (Box::new(Planes::default()), !Slots::NONE);
    for [chance, level] in law {
        let drawn = open & toss(chance, rng);
        planes
            .iter_mut()
            .zip(level)
            .for_each(|(plane, &digit)| *plane = *plane | drawn & digit);
        open = open & !drawn;
    }
    planes
}

/// A coin shows the digit of its probability at which a row of fair tosses first comes up heads.
fn toss(probabilities: &Planes, rng: &mut SmallRng) -> Slots {
    let (mut heads, mut open) = (Slots::NONE, !Slots::NONE);
    for digits in probabilities.as_chunks::<12>().0 {
        for &digit in digits {
            let settled = open & fair(rng);
            (heads, open) = (heads | settled & digit, open & !settled);
        }
        if open == Slots::NONE {
            break;
        }
    }
    heads
}

fn fair(rng: &mut SmallRng) -> Slots {
    Slots(std::array::from_fn(|_| rng.next_u64()))
}

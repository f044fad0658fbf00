//! Seeded histories in which X and its copy take turns on the quorum's side of a cut.

use quiet_mesh_core::Fate;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::turns::{AT_TEN, COPY, ROVERS, Taken, Turns, X};

const RUNS: usize = 14;

/// X's tally before any input here.
const TEN: u64 = 10;

/// What a history's clients saw. Amounts are powers of four, so a tally shows which it holds.
#[derive(Default)]
struct Seen {
    inputs: Vec<Taken>,
    counted: u64,
    is_reported: bool,
}

impl Seen {
    fn count(&mut self, tally: Option<u64>, seed: u64) {
        let Some(counted) = tally.map(|tally| tally - TEN) else {
            return;
        };
        let all: u64 = self.inputs.iter().map(|it| u64::from(it.amount)).sum();
        assert_eq!(counted & !all, 0, "seed {seed} counted an input twice");
        assert_eq!(
            self.counted & !counted,
            0,
            "seed {seed} dropped a counted input"
        );
        self.counted = counted;
    }
}

fn play(seed: u64) -> (Seen, Vec<Fate>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (mut turns, mut seen) = (Turns::from_ten(), Seen::default());
    let copied_in = rng.random_range(0..RUNS / 2);
    let (mut away, mut companion) = (X, X);
    for run in 0..RUNS {
        if run == copied_in {
            turns.copy(if rng.random() { X } else { AT_TEN });
            away = X;
        }
        let places = if run < copied_in {
            &[X][..]
        } else {
            &[X, COPY]
        };
        for &place in places {
            match rng.random_range(0..10) {
                0 => turns.restart(place),
                1 => turns.stop(place),
                2..6 if !turns.is_up(place) => turns.restart(place),
                _ => {}
            }
            if turns.is_up(place) && seen.inputs.len() < 15 && rng.random() {
                let taken = turns.add(place, 1 << (2 * seen.inputs.len()));
                seen.inputs.push(taken);
            }
        }
        if rng.random_ratio(1, 3) {
            away = *[X, COPY].choose(&mut rng).unwrap();
        }
        if rng.random_ratio(1, 3) {
            companion = rng.random_range(0..ROVERS);
        }
        // Now and then the cut is even, and the run aborts on both sides.
        let even = [away, 2, 3];
        let uneven = [away, if companion == X { away } else { companion }];
        let tally = turns.play(if rng.random_ratio(1, 8) {
            &even
        } else {
            &uneven
        });
        seen.count(tally, seed);
        seen.is_reported |= turns.has_reported(X) || turns.has_reported(COPY);
    }
    let mut fates = Vec::new();
    for (place, other) in [(X, COPY), (COPY, X)] {
        if !turns.is_up(place) {
            turns.restart(place);
        }
        let tallies = [(); 3].map(|()| turns.play(&[other]));
        assert!(tallies[2].is_some(), "seed {seed} is stuck");
        tallies.into_iter().for_each(|it| seen.count(it, seed));
    }
    for &input in &seen.inputs {
        let (fate, is_counted) = (
            turns.fate(input),
            seen.counted & u64::from(input.amount) != 0,
        );
        let is_true = match fate {
            Fate::Counted { .. } => is_counted,
            Fate::Lost { .. } => !is_counted,
            Fate::Unknown { .. } => true,
            Fate::Waiting { .. } => false,
        };
        assert!(is_true, "seed {seed} called {input:?} {fate:?}");
        fates.push(fate);
    }
    (seen, fates)
}

#[test]
fn copies_in_turn_drop_no_counted_input_count_none_twice_and_tell_no_false_fate() {
    let seeds = std::env::var("QUIET_MESH_COPY_SEEDS").map_or(200, |it| it.parse().unwrap());
    let (mut reported, mut counted, mut unknown) = (0, 0, 0);
    for (seen, fates) in (0..seeds).into_par_iter().map(play).collect::<Vec<_>>() {
        reported += u64::from(seen.is_reported);
        for fate in fates {
            counted += u64::from(matches!(fate, Fate::Counted { .. }));
            unknown += u64::from(matches!(fate, Fate::Unknown { .. }));
        }
    }
    println!("{seeds} seeds: {reported} reported, {counted} inputs counted, {unknown} unknown");
    assert!(reported > seeds / 2 && counted > seeds && unknown > seeds);
}

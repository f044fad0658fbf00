//! A thief who has a station's keys, all that a relay has heard and said, and the recordings of 50 posts.
//!
//! Each question is a choice of one of two. The thief trains on thefts whose answers it is told, and is then
//! scored on others. The same thief with a rover's keys is the control, and must get them right.

mod theft;

use anyhow::Result;
use quiet_mesh_core::{Catalog, StationId};
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use self::theft::{Choice, QUESTIONS, Target};
use crate::learn::{Score, TreeShape, Trees, from_rows, z_threshold};

/// How often a blind thief may be taken for one that sees.
const RISK: f64 = 0.001;

const TREES: TreeShape = TreeShape {
    trees: 60,
    depth: 4,
    learning_rate: 0.3,
    min_leaf_weight: 0.5,
};

/// What thefts from one fleet show.
#[derive(Debug, Serialize)]
pub struct Thefts {
    pub relay: StationId,
    /// How far its stretch is taken to reach.
    pub stretch_m: f64,
    /// Those that the fleet is large enough for.
    pub questions: Vec<Question>,
}

/// How well the thief answers one question.
#[derive(Debug, Serialize)]
pub struct Question {
    pub name: &'static str,
    pub text: &'static str,
    /// With the relay's keys.
    pub relay: Score,
    /// With a rover's.
    pub rover: Score,
}

impl Thefts {
    /// Plays `count` thefts of `relay`, or of the one at the centre, which hears the most. Each is from a new
    /// fleet with other keys, places and tallies.
    pub fn of(
        scenario: &Scenario,
        relay: Option<StationId>,
        count: usize,
        seed: u64,
        catalog: &Catalog,
    ) -> Result<Thefts> {
        let target = Target::new(scenario, relay, catalog)?;
        let pairs = (0..count.div_ceil(2) as u64).into_par_iter();
        let pairs = pairs
            .map(|nth| target.rob_twice(seed << 32 | nth))
            .collect::<Result<Vec<_>>>()?;
        let mut questions = Vec::new();
        for (nth, (name, text)) in QUESTIONS.into_iter().enumerate() {
            let score = |keys: usize| {
                let halves: [_; 2] = pairs.split_at(pairs.len() / 2).into();
                score(halves.map(|half| half.iter().flat_map(|it| &it[keys][nth]).collect()))
            };
            if let (Some(relay), Some(rover)) = (score(0)?, score(1)?) {
                questions.push(Question {
                    name,
                    text,
                    relay,
                    rover,
                });
            }
        }
        Ok(Thefts {
            relay: target.relay,
            stretch_m: target.stretch_m,
            questions,
        })
    }

    /// Whether the relay gives no answer away, and the rover every one.
    pub fn is_blind(&self) -> bool {
        (self.questions.iter()).all(|it| !beats_chance(it.relay) && beats_chance(it.rover))
    }
}

pub(crate) fn beats_chance(score: Score) -> bool {
    (2.0 * score.accuracy - 1.0) * (score.trials as f64).sqrt()
        > z_threshold(2.0 * RISK, QUESTIONS.len())
}

/// None if there is nothing to train on, or to score.
fn score([train, test]: [Vec<&Choice>; 2]) -> Result<Option<Score>> {
    if train.is_empty() || test.is_empty() {
        return Ok(None);
    }
    let lead = |a: &[f32], b: &[f32]| Vec::from_iter(a.iter().zip(b).map(|(a, b)| a - b));
    let both_ways = |[right, wrong]: &&Choice| [lead(right, wrong), lead(wrong, right)];
    let samples =
        |choices: &[&Choice]| from_rows(&Vec::from_iter(choices.iter().flat_map(both_ways)));
    let trees = Trees::classify(&samples(&train), &[1.0, 0.0].repeat(train.len()), TREES)?;
    let odds = trees.predict(&samples(&test));
    // Every other tie is a right guess.
    let mut is_lucky = true;
    let guess = |odds: &[f64]| {
        is_lucky ^= odds[0] == odds[1];
        odds[0] > odds[1] || odds[0] == odds[1] && is_lucky
    };
    Ok(Some(Score::of(odds.chunks(2).map(guess))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stolen_relay_answers_no_question_and_a_stolen_rover_every_one() {
        let scenario = quiet_mesh_scenario::generate::fenced_canyon(60, 15_000.0, 1);
        let thefts = Thefts::of(&scenario, None, 72, 1, &Catalog::default()).unwrap();
        assert_eq!(thefts.questions.len(), QUESTIONS.len());
        assert!(thefts.is_blind(), "{thefts:?}");
    }
}

//! Who speaks in an open cell, drawn so that a post hears a frame equally often for any crowd.
//!
//! A post hears a frame if exactly one transmission reaches it, and that is no noise. Each slot
//! draws a round of one of two kinds:
//!
//! - Rovers send frames, each with a probability p under the **ceiling** c, which has the weight 1/p.
//!   Exactly one of n rovers does with the weight 1 - (1-c)^n.
//! - j of the callers send frames, with the weight 1/j. Exactly one that lives does with the weight 1,
//!   however many live. Each rover spoils that with noise, with the probability c, which leaves (1-c)^n.
//!
//! The two add up to 1. So the invariant: whichever rovers reach a post, and whatever went before,
//! it hears a frame with the same chance, as long as one live caller reaches it. No slot's draw
//! depends on another's, so anybody may fall silent between any two.

use crate::fence::MAX_CALLERS;

/// Independent random choices.
pub trait RandomStream {
    /// One of `0..count`, each as likely.
    fn below(&mut self, count: u32) -> u32;

    /// True with this probability.
    fn chance(&mut self, probability: f64) -> bool;

    /// Even between 0 and 1.
    fn fraction(&mut self) -> f64;
}

/// The law of one contest, or of the blobs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Law {
    rovers: u32,
    callers: u32,
    ceiling: f64,
}

/// One slot in one cell. It is secret, and the same at every station.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Round {
    /// Rovers send frames. Rounds in which no rover of the whole roster would are of no use, so
    /// the first that does is drawn.
    Rovers {
        /// That one's number.
        leader: u32,
        /// How many numbers before it are silent.
        hushed: u32,
        /// The probability with which any other speaks.
        level: f64,
    },
    /// These callers send frames, and rovers noise. Bit 0 is the listener.
    Callers(u8),
}

/// What a rover sends in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voice {
    /// Nothing.
    Silent,
    /// What it has to say.
    Frame,
    /// Nothing that a receiver takes for a frame.
    Noise,
}

impl Law {
    /// For any crowd of the rovers numbered `0..rovers`. The listener is among the `callers`.
    pub fn contest(rovers: u32, callers: u32, ceiling: f64) -> Law {
        assert!(rovers > 0 && (1..=1 + MAX_CALLERS as u32).contains(&callers));
        assert!(ceiling > 0.0 && ceiling <= 1.0);
        Law {
            rovers,
            callers,
            ceiling,
        }
    }

    /// A contest of the one rover whose turn it is, as number 0. Each round of rovers ends a turn.
    pub fn poll(callers: u32) -> Law {
        Law::contest(1, callers, 1.0)
    }

    /// The slot's round, from the cell's random stream.
    pub fn round(&self, random_stream: &mut impl RandomStream) -> Round {
        loop {
            if let Some(round) = self.attempt(random_stream) {
                return round;
            }
        }
    }

    /// One try at a round. About half of them fail, which spares every table of weights.
    pub fn attempt(&self, random_stream: &mut impl RandomStream) -> Option<Round> {
        // A size has the weight 1/size: that of its octave's first, thinned.
        let [rovers, callers] = [self.rovers, self.callers].map(|it| it.ilog2() + 1);
        let octave = random_stream.below(rovers + callers);
        let (octave, most, is_rovers) = match octave.checked_sub(rovers) {
            Some(octave) => (octave, self.callers, false),
            None => (octave, self.rovers, true),
        };
        let first = 1 << octave;
        let size = first + random_stream.below(first);
        if size > most || !random_stream.chance(f64::from(first) / f64::from(size)) {
            return None;
        }
        match is_rovers {
            true => self.led_round(size, random_stream),
            false => Some(self.called_round(size, random_stream)),
        }
    }

    /// The level is the least of `size` even draws: the leader's, and one for each that is hushed.
    fn led_round(&self, size: u32, random_stream: &mut impl RandomStream) -> Option<Round> {
        let under_ceiling = self.under_ceiling(size);
        random_stream.chance(under_ceiling).then(|| Round::Rovers {
            leader: random_stream.below(self.rovers),
            hushed: size - 1,
            level: -libm::expm1(
                libm::log1p(-random_stream.fraction() * under_ceiling) / f64::from(size),
            ),
        })
    }

    fn called_round(&self, size: u32, random_stream: &mut impl RandomStream) -> Round {
        Round::Callers((0..self.callers).fold(0, |chosen: u8, nth| {
            let is_chosen = random_stream.below(self.callers - nth) < size - chosen.count_ones();
            chosen | u8::from(is_chosen) << nth
        }))
    }

    /// What the rover with this `number` sends, by a random stream of its own. No two in a cell share a number.
    pub fn voice(&self, round: Round, number: u32, random_stream: &mut impl RandomStream) -> Voice {
        assert!(number < self.rovers);
        let (probability, voice) = match round {
            Round::Callers(_) => (self.ceiling, Voice::Noise),
            Round::Rovers { leader, .. } if leader == number => return Voice::Frame,
            Round::Rovers { leader, hushed, .. }
                if (leader + self.rovers - number) % self.rovers <= hushed =>
            {
                return Voice::Silent;
            }
            Round::Rovers { level, .. } => (level, Voice::Frame),
        };
        match probability == 1.0 || random_stream.chance(probability) {
            true => voice,
            false => Voice::Silent,
        }
    }

    /// Whether a frame in this round has most likely been heard, in the crowd that the ceiling is for.
    pub fn is_quiet(&self, round: Round) -> bool {
        matches!(round, Round::Rovers { level, .. } if level < self.ceiling / 4.0)
    }

    /// The slots for each frame that a post hears.
    pub fn slots_a_frame(&self) -> f64 {
        let callers = (1..=self.callers).map(|size| 1.0 / f64::from(size));
        let rovers = (1..=self.rovers).map(|size| self.under_ceiling(size) / f64::from(size));
        callers.chain(rovers).sum()
    }

    /// The chance that the least of so many even draws is under the ceiling. It is also the share of
    /// a post's frames that a crowd of that size sends.
    pub fn under_ceiling(&self, size: u32) -> f64 {
        -libm::expm1(f64::from(size) * libm::log1p(-self.ceiling))
    }
}

impl Round {
    /// Whether the `nth` caller sends a frame. The listener is the 0th, and otherwise listens.
    pub fn calls(self, nth: u8) -> bool {
        matches!(self, Round::Callers(set) if set >> nth & 1 == 1)
    }
}

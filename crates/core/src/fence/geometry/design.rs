//! What the fence's radios can do, and what it must withstand. All of it is public.

use serde::{Deserialize, Serialize};

use super::{Ladder, Step, range_ratio};

/// The most stations that call beside a listener.
pub const MAX_CALLERS: usize = 3;

/// Places are kept to a decimetre, so they are this much further out than the survey.
const ROUNDING_M: f64 = 0.071;

/// The lowest step's range, as a share of a rover's.
const LOWEST: f64 = 0.12;

/// The radios of a fence, and what it must withstand.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Design {
    /// How far a rover is heard.
    pub range_m: f64,
    /// How far a fixed station is heard at full power.
    pub reach_m: f64,
    /// A fixed station's step in power.
    pub step_db: f64,
    /// A fixed station is never further than this from its surveyed place.
    pub survey_m: f64,
    /// A rover moves no further than this between an invitation and the end of its block.
    pub travel_m: f64,
    /// The stations that may fail after the roll call.
    pub k: u8,
    /// The stations that call beside a listener. With fewer than `k`, a cell opens only if a post
    /// that hears as a rover does can find no hole.
    pub callers: u8,
    /// The steps by which an open listener attenuates what it hears. Covers go that much further.
    pub muffle: u8,
    /// The steps by which covers stay under that, so that drift does not jam the listener.
    pub backoff: u8,
    /// Hiding holds for posts that are this much deafer than a rover.
    pub deaf_db: f64,
    /// The stations that may fail after the roll call, against such posts.
    pub deaf_k: u8,
    /// It is for a channel in which powers add. Covers would jam its listeners and hide nobody, so it
    /// has none, and every cell opens. See `journal/hiding-where-powers-add.md`.
    pub powers_add: bool,
}

/// Listeners muffle, so that covers go a quarter past them and leave no hole. Hiding is exact with any
/// three stations gone, and with none gone for posts that hear a fifth less far. A deafer one may
/// find a hole, where it learns nothing alone until the listener and both its callers are gone.
/// `journal/raising-the-covers.md` has what that costs in stations.
impl Default for Design {
    fn default() -> Design {
        Design {
            k: 3,
            muffle: 14,
            backoff: 1,
            deaf_db: 3.25,
            deaf_k: 0,
            ..Design::reference(2)
        }
    }
}

impl Design {
    /// The reference radio with listeners that hear as far as rovers do, where `k` stations may
    /// fail after the roll call. It takes more stations than the default, and hides less.
    pub fn reference(k: u8) -> Design {
        Design {
            range_m: 250.0,
            reach_m: 1500.0,
            step_db: 0.25,
            survey_m: 5.0,
            travel_m: 1.0,
            k,
            callers: k,
            muffle: 0,
            backoff: 0,
            deaf_db: 0.0,
            deaf_k: k,
            powers_add: false,
        }
    }

    /// The same for a radio with steps of `step_db`. Covers go at least as far past a listener, and
    /// back off at least as far.
    #[must_use]
    pub fn with_steps_of(self, step_db: f64) -> Design {
        let steps = |old: u8| libm::ceil(f64::from(old) * self.step_db / step_db) as u8;
        let backoff = steps(self.backoff.min(self.muffle));
        Design {
            step_db,
            muffle: steps(self.muffle.saturating_sub(self.backoff)).saturating_add(backoff),
            backoff: steps(self.backoff),
            ..self
        }
    }

    /// A fixed station's steps.
    pub fn ladder(&self) -> Ladder {
        Ladder::new(self.reach_m, LOWEST * self.range_m, self.step_db)
    }

    /// A station's cover, from its highest step that is `clear` of each open listener. It has none
    /// if even its lowest reaches one.
    pub fn cover(&self, mut clear: impl Iterator<Item = Option<Step>>) -> Option<Step> {
        let top = self.ladder().top();
        let least = clear.try_fold(top, |least, it| Some(least.min(it?)))?;
        let cover = least
            .0
            .saturating_add(self.muffle)
            .checked_sub(self.backoff)?;
        (!self.powers_add).then_some(top.min(Step(cover)))
    }

    /// The answer of a station with these highest steps that are clear of the listener, and of the `others`.
    pub fn answer(
        &self,
        sent_at: Step,
        clear: Option<Step>,
        others: impl Iterator<Item = Option<Step>>,
    ) -> Option<Answer> {
        let most = self.cover(others)?;
        let cover = most.min(self.cover([clear].into_iter())?);
        Some(Answer {
            sent_at,
            cover,
            headroom: most.0 - cover.0,
        })
    }

    /// The share of each range at which an open listener hears, if it has asked for this `raise`.
    pub fn hearing(&self, raise: u8) -> f64 {
        range_ratio(-(f64::from(self.muffle) + f64::from(raise)) * self.step_db)
    }

    /// Whether a fix that is `off_m` from a surveyed place, and at most `error_m` out, proves the survey wrong.
    /// With no covers nothing rests on its bound, so no fix counts.
    pub(super) fn shows_move(&self, off_m: f64, error_m: f64) -> bool {
        !self.powers_add && off_m > self.survey_m + ROUNDING_M + error_m
    }

    /// How far out one station's place may be, as seen from another.
    pub(super) fn error_m(&self) -> f64 {
        2.0 * (self.survey_m + ROUNDING_M)
    }
}

/// A station's answer to a roll call.
///
/// That it was heard proves that `sent_at` spans the path. The cover's size follows from that, so
/// the listener trusts no earlier measurement, and no radio's stated power but its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The step at which this answer was sent.
    pub sent_at: Step,
    /// The step at which the station covers until the block ends, unless it is asked to call.
    pub cover: Step,
    /// The steps by which that may be raised, and jam no other listener.
    pub headroom: u8,
}

impl Answer {
    /// The same from a station that has since promised this `cover`, with any raise.
    #[must_use]
    pub fn covering(self, cover: Step) -> Answer {
        Answer {
            cover: self.cover.min(cover),
            headroom: cover.0.saturating_sub(self.cover.0),
            ..self
        }
    }
}

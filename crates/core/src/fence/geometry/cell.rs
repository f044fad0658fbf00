//! What a listener decides from its roll call.

use alloc::vec::Vec;

use once_cell::race::OnceBox;

use super::luck::luck;
use super::weak::{ORIGIN, Witnesses, surely_covered};
use super::{Answer, Design, Fence, Index, Ladder, MAX_CALLERS, Step, decibels, range_ratio};
use crate::basics::vector::Vector;

/// A caller's power may be this much more than it was measured at, or than is stated until then.
const DRIFT_DB: f64 = 1.0;

/// What a listener that is short of covers may add to its muffle, so that they go as much further.
pub const RAISES_DB: [f64; 8] = [0.0, 0.5, 1.0, 1.75, 2.75, 4.0, 5.5, 7.5];

/// A station that calls beside the listener. It does not cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    /// Which it is.
    pub station: Index,
    /// Its step, which reaches all of the hole and no other weak ground. Within that it goes as far as
    /// any invited rover is heard, since a post that is deafer than was allowed for has a wider hole.
    pub call: Step,
}

/// How a cell opens.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Opening {
    /// The steps that the listener adds to the design's muffle, and each station to its cover.
    pub raise: u8,
    /// A rover that hears a frame at this step may speak. No louder frame may invite.
    pub invitation: Step,
    /// How far that is on flat ground.
    pub invitation_m: f64,
    /// The listener's own step, which goes as far as any invited rover is heard.
    pub call: Step,
    /// How far the weak ground round the listener goes.
    pub hole_m: f64,
    /// No other weak ground is nearer than this.
    pub room_m: f64,
    /// So many callers must acknowledge before the invitation is sent. A hole needs `k` of them, and two
    /// if it has two. With none, one that hears badly must not shut its neighbours' cells.
    pub fewest_callers: u8,
    callers: ([Caller; MAX_CALLERS], u8),
}

impl Opening {
    /// The stations that are ordered to call. No cover of theirs is counted on.
    pub fn callers(&self) -> &[Caller] {
        &self.callers.0[..self.callers.1.into()]
    }
}

/// Why a cell stays shut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shut {
    /// Too few stations can call: `k` failures could leave rovers alone in a hole.
    TooFewCallers,
    /// The covers do not close round the hole.
    Unclosed,
    /// A caller has no step that reaches all of the hole and no other weak ground.
    Caller,
    /// Even the lowest invitation would go too far.
    NoRoom,
}

/// Posts of one kind, and the covers as they hear them.
struct Threat {
    /// Their range is at least this share of a rover's, and at most all of it.
    hearing: f64,
    k: u8,
    witnesses: Witnesses,
}

/// A station that may be asked to call, and has answered.
#[derive(Clone, Copy)]
struct Standby {
    bit: u32,
    station: Index,
    at: Vector,
    sent_at: Step,
    /// Its answer went at most so many times as far as the listener.
    overshoot: f64,
}

/// A listener's surroundings in one block.
pub struct Cell {
    design: Design,
    ladder: Ladder,
    roll: Vec<Index>,
    standby: Vec<Standby>,
    covers: Vec<Cover>,
    /// The [`luck`] that their shares have in them.
    luck: f64,
    /// For each of [`RAISES_DB`] that has been tried.
    threats: [OnceBox<Vec<Threat>>; RAISES_DB.len()],
    /// No speaker may go further from the listener than this.
    extent_m: f64,
}

/// A station's cover, which goes `share` of its way to the listener.
struct Cover {
    bit: u32,
    at: Vector,
    share: f64,
    headroom: u8,
    /// The steps that are left to full power.
    unused: u8,
}

impl Fence {
    /// The cell of `listener` in a block where `open` are open, from each `answer` on its roll.
    pub fn cell(
        &self,
        listener: Index,
        open: &[Index],
        answer: impl FnMut(Index) -> Option<Answer>,
    ) -> Cell {
        self.cell_with_roll(self.roll(listener, open), listener, open, answer)
    }

    pub(crate) fn cell_with_roll(
        &self,
        roll: Vec<Index>,
        listener: Index,
        open: &[Index],
        mut answer: impl FnMut(Index) -> Option<Answer>,
    ) -> Cell {
        let (design, ladder) = (self.design, self.design.ladder());
        let (mut standby, mut covers) = (Vec::new(), Vec::with_capacity(roll.len()));
        let mut losses_db = Vec::with_capacity(roll.len());
        let may_call = self.standby(listener, open);
        for (nth, &station) in roll.iter().enumerate() {
            let Some(Answer {
                sent_at,
                cover,
                headroom,
            }) = answer(station)
            else {
                continue;
            };
            let (bit, at) = (1 << nth, self.offset(station, listener));
            let share = ladder.ratio(cover.over(sent_at));
            covers.push(Cover {
                bit,
                at,
                share,
                headroom,
                unused: ladder.top().0.saturating_sub(cover.0),
            });
            losses_db.push(decibels(ladder.range_m(sent_at) / at.length()));
            if may_call.contains(&station) {
                // Its cover was set from a step that was clear, and may have drifted since.
                let over_clear =
                    sent_at.over(cover) + i32::from(design.muffle) - i32::from(design.backoff);
                let overshoot = ladder.ratio(over_clear.max(1)) * range_ratio(DRIFT_DB);
                standby.push(Standby {
                    bit,
                    station,
                    at,
                    sent_at,
                    overshoot,
                });
            }
        }
        let luck = luck(&design, &mut losses_db);
        covers.iter_mut().for_each(|it| it.share *= luck);
        let overshoot = ladder.ratio(3) * range_ratio(DRIFT_DB);
        // Far enough for the long call, and for any caller that goes as far.
        let furthest_m = standby.iter().map(|it| it.at.length()).fold(0.0, f64::max);
        let call_m = furthest_m + 2.0 * design.range_m;
        let extent_m =
            (furthest_m + call_m * overshoot).max(2.0 * design.range_m * ladder.ratio(1));
        // Another open listener must not hear this cell, though no weak ground may mark its place.
        let others = open.iter().filter(|&&it| it != listener);
        let others_m = others.map(|&it| self.offset(it, listener).length() - design.error_m());
        let extent_m = others_m.fold(extent_m, f64::min);
        Cell {
            threats: Default::default(),
            design,
            ladder,
            roll,
            standby,
            covers,
            luck,
            extent_m,
        }
    }
}

impl Cell {
    /// The same for a listener that knows its ground to be even. Answers that are unlike then show only
    /// unlike radios, whose covers are no more than their discs.
    #[must_use]
    pub fn on_even_ground(mut self) -> Cell {
        let luck = core::mem::replace(&mut self.luck, 1.0);
        self.covers.iter_mut().for_each(|it| it.share /= luck);
        self.threats = Default::default();
        self
    }

    /// The stations that were asked to answer.
    pub fn roll(&self) -> &[Index] {
        &self.roll
    }

    /// Decides, counting only on the answers whose places on the roll are bits of `up`. It keeps its
    /// geometry, so that a planner's next call is quick.
    pub fn open(&self, up: u32) -> Result<Opening, Shut> {
        self.widest(|nth, raise| {
            let threats = self.threats[nth].get_or_init(|| self.threats_at(raise).into());
            self.decide(threats, raise, up, 0)
        })
    }

    /// The raise that a listener asks for. Those that are `deaf` are the last to be asked to call.
    pub fn best_raise(&self, deaf: u32) -> u8 {
        let best = self.widest(|_, raise| self.open_at(raise, deaf));
        best.map_or(0, |it| it.raise)
    }

    /// The raise that would open a shut cell, if the listeners of its colour muffled as much and so left its
    /// covers room. That shrinks their cells, so only a listener with no live neighbour pleads for it.
    pub fn plea(mut self, deaf: u32) -> Option<u8> {
        let range_m = self.design.range_m;
        let is_alone = self.standby.iter().all(|it| it.at.length() > range_m);
        let best = |cell: &Cell| cell.widest(|_, raise| cell.open_at(raise, deaf)).ok();
        if !is_alone || best(&self).is_some() {
            return None;
        }
        self.covers
            .iter_mut()
            .for_each(|it| it.headroom = it.unused);
        Some(best(&self)?.raise)
    }

    /// Decides, once each answer's headroom is what its station has promised of this `raise`.
    pub fn open_at(&self, raise: u8, deaf: u32) -> Result<Opening, Shut> {
        self.decide(&self.threats_at(raise), raise, u32::MAX, deaf)
    }

    /// The opening that invites furthest. A raise shortens the listener's hearing, so the least is tried first.
    fn widest(&self, open: impl Fn(usize, u8) -> Result<Opening, Shut>) -> Result<Opening, Shut> {
        let invites_m = |it: &Result<Opening, Shut>| it.map_or(0.0, |it| it.invitation_m);
        let mut best = open(0, 0);
        for (nth, raise_db) in RAISES_DB.into_iter().enumerate().skip(1) {
            let raise = libm::round(raise_db / self.design.step_db) as u8;
            if self.design.muffle == 0 || self.heard_m(raise) <= invites_m(&best) {
                break;
            }
            let raised = open(nth, raise);
            if invites_m(&raised) > invites_m(&best) {
                best = raised;
            }
        }
        best
    }

    /// How far the open listener hears a rover.
    fn heard_m(&self, raise: u8) -> f64 {
        self.design.range_m * self.design.hearing(raise)
    }

    fn threats_at(&self, raise: u8) -> Vec<Threat> {
        let design = self.design;
        let threat = |(hearing, k): (f64, u8)| {
            let sure = |it: &Cover| {
                let share = hearing * it.share * self.ladder.ratio(raise.min(it.headroom).into());
                Some((it.bit, surely_covered(it.at, design.error_m(), share)?))
            };
            let discs = Vec::from_iter(self.covers.iter().filter_map(sure));
            let speakers = self.standby.iter().map(|it| it.at);
            Threat {
                hearing,
                k,
                witnesses: Witnesses::new(&discs, design.range_m, self.extent_m, speakers),
            }
        };
        let ordinary = (design.deaf_k < design.k).then_some((1.0, design.k));
        let deaf = (range_ratio(-design.deaf_db), design.deaf_k);
        let threats = [deaf].into_iter().chain(ordinary);
        threats.filter(|_| !design.powers_add).map(threat).collect()
    }

    fn decide(
        &self,
        threats: &[Threat],
        raise: u8,
        mut up: u32,
        deaf: u32,
    ) -> Result<Opening, Shut> {
        let (design, ladder) = (&self.design, &self.ladder);
        let mut callers = [None; MAX_CALLERS];
        for caller in &mut callers[..design.callers.into()] {
            let willing = self.standby.iter().filter(|it| up & it.bit != 0);
            *caller = willing.min_by_key(|it| deaf & it.bit != 0);
            up ^= caller.map_or(0, |it| it.bit);
        }
        let callers = callers.iter().flatten();
        let count = callers.clone().count() as u8;
        if count < design.callers.min(1) {
            return Err(Shut::TooFewCallers);
        }

        let (mut hole_m, mut room_m, mut heard_m) = (0.0, self.extent_m, self.heard_m(raise));
        let mut has_hole = false;
        // How far each caller must be heard, and how far it must not.
        let mut calls_m = [(0.0, f64::INFINITY); MAX_CALLERS];
        let mut speakers = [ORIGIN; 1 + MAX_CALLERS];
        (speakers[1..].iter_mut().zip(callers.clone())).for_each(|(at, it)| *at = it.at);
        for threat in threats {
            let weak = threat.witnesses.weak(up, threat.k).ok_or(Shut::Unclosed)?;
            // Squares of distances, to the hole's furthest point and to the nearest beyond.
            let mut spans = [(0.0, f64::INFINITY); 1 + MAX_CALLERS];
            for (span, caller) in spans[1..].iter_mut().zip(callers.clone()) {
                span.0 = caller.at.dot(caller.at);
            }
            for point in weak {
                let is_hole = point.is_within(design.range_m, ORIGIN);
                has_hole |= is_hole;
                if is_hole && threat.k > count {
                    return Err(Shut::TooFewCallers);
                }
                for ((far, near), speaker) in spans.iter_mut().zip(speakers) {
                    let squared = (point - speaker).dot(point - speaker);
                    match is_hole {
                        true => *far = squared.max(*far),
                        false => *near = squared.min(*near),
                    }
                }
            }
            let [own, others @ ..] = spans.map(|(far, near)| (libm::sqrt(far), libm::sqrt(near)));
            (hole_m, room_m) = (own.0.max(hole_m), own.1.min(room_m));
            heard_m = heard_m.min(threat.hearing * design.range_m - own.0);
            for ((least_m, most_m), (far_m, near_m)) in calls_m.iter_mut().zip(others) {
                *least_m = ((far_m + design.error_m()) / threat.hearing).max(*least_m);
                *most_m = near_m.min(*most_m);
            }
        }

        let loudest = ladder.short_of(room_m).ok_or(Shut::NoRoom)?;
        let furthest_m = heard_m.min(ladder.range_m(loudest) - design.range_m) - design.travel_m;
        let invitation = ladder.short_of(furthest_m).ok_or(Shut::NoRoom)?;
        let invitation_m = ladder.range_m(invitation);
        let rovers_m = invitation_m + design.travel_m + design.range_m;
        let call = ladder.reaching(rovers_m);
        let mut chosen = [Caller::default(); MAX_CALLERS];
        for ((chosen, caller), span_m) in chosen.iter_mut().zip(callers).zip(calls_m) {
            let (call, reaches_hole) = self.call(caller, span_m, rovers_m).ok_or(Shut::Caller)?;
            if has_hole && !reaches_hole {
                return Err(Shut::Caller);
            }
            let station = caller.station;
            *chosen = Caller { station, call };
        }
        debug_assert!(invitation_m + hole_m <= design.range_m);
        debug_assert!(invitation_m + design.range_m <= room_m);
        Ok(Opening {
            raise,
            invitation,
            invitation_m,
            call: call.map_or(loudest, |it| it.min(loudest)),
            hole_m,
            room_m,
            fewest_callers: count.min(if has_hole { design.k.max(2) } else { 1 }),
            callers: (chosen, count),
        })
    }

    /// The highest step that surely does not go `most_m`, and whether it surely goes `least_m`. Both are
    /// counted from the answer's step, which spanned the path. It need not go `rovers_m` past the listener.
    fn call(
        &self,
        caller: &Standby,
        (least_m, most_m): (f64, f64),
        rovers_m: f64,
    ) -> Option<(Step, bool)> {
        let (apart_m, error_m) = (caller.at.length(), self.design.error_m());
        let (ladder, sent_at) = (&self.ladder, caller.sent_at);
        let least = ladder.steps_for(least_m / (apart_m - error_m));
        let clear_m = most_m.min(self.extent_m - apart_m) - error_m;
        let too_loud = ladder.steps_for(clear_m / ((apart_m + error_m) * caller.overshoot));
        let enough = ladder.reaching(apart_m + error_m + rovers_m);
        let enough = enough.unwrap_or(ladder.top()).over(sent_at).max(least);
        let most = too_loud.saturating_sub(1).min(ladder.top().over(sent_at));
        Some((ladder.shifted(sent_at, enough.min(most))?, least <= most))
    }
}

//! From the roll call to the raises: who is up, what they promise, and whether this relay should be the root.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::super::announcements::Holding;
use super::context::Context;
use super::hearsay::{HeardListener, Hearsay};
use super::naming::AcceptorList;
use crate::Place;
use crate::fence::access::RelayScheduler;
use crate::fence::frames::{Raise, RollAnswer, Sign, Verdict};
use crate::fence::{Index, LinkEstimates};

#[derive(Clone)]
pub(super) struct Roll {
    /// With what this run has measured.
    link_estimates: LinkEstimates,
    answers: BTreeMap<Index, Sign>,
    attendance: Vec<Attendee>,
    /// Whether it would make a poor root. None if it may not be one at all.
    is_weak: Option<bool>,
    /// How steadily listeners have heard its own answers.
    steadiness: i32,
}

/// What the gather reports of a fixed station.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Attendee {
    pub station: Index,
    /// One that has moved, or was deaf, is named as down. If it hears again, it reports itself.
    pub is_faulty: bool,
    /// Its level, or 0 for none.
    pub battery: u8,
}

impl Roll {
    pub fn new(link_estimates: LinkEstimates) -> Roll {
        Roll {
            link_estimates,
            answers: BTreeMap::new(),
            attendance: Vec::new(),
            is_weak: None,
            steadiness: 0,
        }
    }

    pub fn link_estimates(&self) -> &LinkEstimates {
        &self.link_estimates
    }

    pub fn answers(&self) -> &BTreeMap<Index, Sign> {
        &self.answers
    }

    /// Those that have answered, and with any of them the listener itself.
    pub fn attendance(&self) -> &[Attendee] {
        &self.attendance
    }

    /// The relay itself, if it must report itself: it is on no roll, or it `was_deaf`.
    pub fn unlisted(&self, context: &Context, was_deaf: bool) -> Option<Attendee> {
        (was_deaf || !context.layout.is_on_a_roll(context.station)).then(|| Attendee {
            station: context.station,
            is_faulty: self.link_estimates.has_moved(),
            battery: context.carryover.battery,
        })
    }

    pub fn was_heard_badly(&self) -> bool {
        self.steadiness < 0
    }

    /// Takes a fix as the roll call begins. Returns whether that needs another plan.
    pub fn take_fix(&mut self, context: &Context, fix: Place, error_m: f64) -> bool {
        let word = |it: &LinkEstimates| (it.is_fix_elsewhere, it.is_away());
        let before = word(&self.link_estimates);
        (self.link_estimates).take_fix((context.layout.fence(), context.station), fix, error_m);
        word(&self.link_estimates) != before
    }

    pub fn answer(
        context: &Context,
        scheduler: &RelayScheduler,
        offset: usize,
    ) -> Option<RollAnswer> {
        Some(RollAnswer {
            reply: scheduler.roll_call().sending(offset)?,
            battery: context.carryover.battery,
        })
    }

    /// Takes one that was meant for this listener.
    pub fn hear_answer(&mut self, context: &Context, from: Index, sign: Sign, answer: RollAnswer) {
        self.answers.insert(from, sign);
        self.attendance.push(Attendee {
            station: from,
            is_faulty: answer.reply.has_moved || answer.reply.is_deaf,
            battery: answer.battery,
        });
        if self.answers.len() == 1 {
            self.attendance.push(Attendee {
                station: context.station,
                is_faulty: self.link_estimates.has_moved(),
                battery: 0,
            });
        }
    }

    pub fn verdict(&self, scheduler: &RelayScheduler, hearsay: &Hearsay) -> Option<Verdict> {
        Some(Verdict {
            raise: scheduler.raise(),
            pleads: scheduler.pleads,
            is_as_stated: scheduler.roll_call().is_as_stated,
            is_away: self.link_estimates.is_away(),
            passes: scheduler.roll_call().verdict()?,
            heard: hearsay.heard().stations,
        })
    }

    pub fn hear_verdict(
        &mut self,
        context: &Context,
        listener: HeardListener,
        verdict: &Verdict,
        scheduler: &mut RelayScheduler,
        hearsay: &mut Hearsay,
    ) {
        let from = listener.station;
        scheduler.hear_raise(from, verdict.raise);
        if verdict.pleads {
            scheduler.hear_plea(from, verdict.raise);
        }
        self.link_estimates.hear_of_fix(from, verdict.is_away);
        let mut roll = context.layout.roll(from).iter().zip(&verdict.passes);
        let own = roll.find_map(|(&(it, _), &passes)| (it == context.station).then_some(passes));
        self.steadiness += own.map_or(0, |passes| steadiness(passes.max(1)));
        hearsay.note_verdict(listener, own.is_some_and(|passes| passes != 0));
        let (roll_call, passes) = (scheduler.roll_call_mut(), &verdict.passes);
        roll_call.hear_verdict(from, verdict.is_as_stated, passes, &mut self.link_estimates);
    }

    /// Ends the roll call. Returns the list that this relay would name as the root, if it can be that.
    pub fn conclude(
        &mut self,
        context: &Context,
        scheduler: &RelayScheduler,
        hearsay: &Hearsay,
        announcement: Holding,
    ) -> Option<AcceptorList> {
        let roll_call = scheduler.roll_call();
        roll_call.conclude(&mut self.link_estimates);
        // One that nobody has understood takes no other's name, and would jam the root in every offer.
        let is_mute = !hearsay.has_hearers() && self.steadiness <= -2;
        if context.is_barred || is_mute || roll_call.is_outnumbered() {
            return None;
        }
        let passes = roll_call.verdict().unwrap_or_default();
        let is_weak = context.carryover.was_heard_badly
            || self.was_heard_badly()
            || announcement.lags
            || hearsay.is_exposed(&context.layout)
            || 3 * self.answers.len() < passes.len()
            || passes.into_iter().map(steadiness).sum::<i32>() <= 0;
        let further = hearsay.listeners().iter().map(|it| (it.station, it.sign));
        let answered = self.answers.iter().map(|(&station, &sign)| (station, sign));
        self.is_weak = Some(is_weak);
        AcceptorList::of_root(context, answered.chain(further), is_weak, announcement.tag)
    }

    /// The list that it would name after the `watch` of a retry.
    pub fn list_again(
        &self,
        context: &Context,
        watch: &Hearsay,
        announcement: Holding,
    ) -> Option<AcceptorList> {
        AcceptorList::of_root(context, watch.partners(), self.is_weak?, announcement.tag)
    }

    pub fn raise(scheduler: &RelayScheduler) -> Raise {
        Raise {
            asked: scheduler.raise(),
            covers: scheduler.promise().to_vec(),
        }
    }

    /// Only the start that answered has proved its path.
    pub fn hear_raise(
        &self,
        from: Index,
        sign: Sign,
        raise: Raise,
        scheduler: &mut RelayScheduler,
    ) {
        scheduler.hear_raise(from, raise.asked);
        if self.answers.get(&from) == Some(&sign) {
            scheduler.hear_promise(from, raise.covers);
        }
    }
}

/// For a station that was heard in these `passes` of a roll call: 1 for several, -1 for one, 0 for none.
fn steadiness(passes: u8) -> i32 {
    match passes.count_ones() {
        0 => 0,
        1 => -1,
        _ => 1,
    }
}

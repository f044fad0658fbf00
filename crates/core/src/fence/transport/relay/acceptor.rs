//! A relay that is on its own list of acceptors, from the pool to the launch.

use super::super::lock::Lock;
use super::super::spread::{Spread, Text};
use super::context::Context;
use super::naming::AcceptorList;
use crate::fence::Index;
use crate::fence::access::Appointment;
use crate::fence::frames::{ACCEPTORS, Offer, Sign};
use crate::fence::timetable::{POOLERS, Stage};

/// The grades of how well an acceptor has heard. Of one grade, the earliest on the list is the proposer.
const MERITS: usize = 8;

/// The invariant: it drafts once, and has a proposal followed only if most of its list has locked that.
///
/// No acceptor's draft stands in for another's. Whether two are equal would depend on the rovers.
#[derive(Clone)]
pub(super) struct Acceptor {
    pub appointment: Appointment,
    pub lock: Lock,
    acceptors: usize,
    merit: u16,
    draft: Option<Text>,
}

impl Acceptor {
    /// None unless this start is on the `list`. It has heard so many frames of the gather.
    pub fn appoint(
        context: &Context,
        list: &AcceptorList,
        down: &[Index],
        frames_heard: usize,
    ) -> Option<Acceptor> {
        let acceptors = &list.listed.acceptors;
        let place = (acceptors.iter()).position(|&it| it == context.sign && !context.is_barred)?;
        let stations = context.format().stations;
        let is_up = |it: &&Sign| it.number(stations).is_some_and(|it| !down.contains(&it));
        let place_among_live = acceptors[..place].iter().filter(is_up).count();
        let heard = MERITS * frames_heard / context.timetable.slots(Stage::Gather);
        let grade = heard + MERITS / 2 * usize::from(context.carryover.is_senior);
        // Only those that pool their rows are sure to have all.
        let grade = if place_among_live < POOLERS {
            grade
        } else {
            grade / 2
        };
        Some(Acceptor {
            appointment: Appointment {
                place,
                place_among_live,
            },
            lock: Lock::new(place, acceptors.len()),
            acceptors: acceptors.len(),
            merit: ((grade + 1) * ACCEPTORS - 1 - place) as u16,
            draft: None,
        })
    }

    /// Begins a block of offers. One that was heard in the last may have died since.
    pub fn offer(&mut self, draft: impl FnOnce() -> Text) {
        assert!(
            self.lock.locked().is_none(),
            "the offers come before the locks"
        );
        let (merit, digest) = (self.merit, self.draft.get_or_insert_with(draft).digest());
        self.lock = Lock::new(self.appointment.place, self.acceptors);
        self.lock.offer(Offer { merit, digest });
    }

    pub fn draft_digest(&self) -> Option<u64> {
        self.draft.as_ref().map(Text::digest)
    }

    /// Readies the `spread` for a launch. Returns whether this is the proposer.
    pub fn launch(&self, context: &Context, spread: &mut Spread, is_last: bool) -> bool {
        assert!(
            !context.is_barred,
            "an earlier start may have locked another draft"
        );
        let is_best = self.lock.best().is_some_and(|it| it.merit == self.merit);
        let own = self.draft.as_ref().filter(|_| is_best);
        own.inspect(|it| spread.hold_draft(it, &context.timetable));
        // A report needs no lock.
        let report = own.filter(|it| is_last && matches!(it, Text::Report(_)));
        (self.lock.chosen().or(report.map(Text::digest))).inspect(|&it| spread.choose(it));
        own.is_some()
    }
}
